package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.time.Duration;

/**
 * Keeps the keys of an ISO 20022 message for as long as that message is valid, across changes of the key period.
 *
 * @param creationCutoffMillis messages that were created up to this time had expired under a shorter period, and stay expired
 * @param keyExtensionEndMillis until this time keys last for {@link #MAX_VALIDITY}, because a message that was accepted under a
 *     longer period can have a creation time in the future
 */
public record ReplayGuard(long creationCutoffMillis, long keyExtensionEndMillis) {
    public static final ReplayGuard NONE = new ReplayGuard(0, 0);

    /** A longer key period does not extend the validity, so changes between longer periods need no guard. */
    private static final Duration MAX_VALIDITY = Duration.ofHours(24);

    /** Returns how far the present may be from the creation time of a valid message, on either side. */
    public static Duration getTolerance(int keyHours) {
        return Duration.ofHours(Math.min(keyHours, MAX_VALIDITY.toHours())).dividedBy(2);
    }

    /** Returns the guard after a change of the key period at {@code timeMillis}. Keys are extended only if a participant {@code hasBic}. */
    public ReplayGuard recordChange(int previousKeyHours, int keyHours, long timeMillis, boolean hasBic) {
        long previousToleranceMillis = getTolerance(previousKeyHours).toMillis();
        long toleranceMillis = getTolerance(keyHours).toMillis();
        if (toleranceMillis > previousToleranceMillis) {
            return new ReplayGuard(
                    Math.max(creationCutoffMillis, timeMillis - previousToleranceMillis), keyExtensionEndMillis);
        }
        return toleranceMillis < previousToleranceMillis && hasBic
                ? new ReplayGuard(creationCutoffMillis, timeMillis + MAX_VALIDITY.toMillis())
                : this;
    }

    /** Returns the latest key cutoff that this guard permits at {@code timeMillis}. */
    long getMaxKeyCutoffMillis(long timeMillis) {
        return timeMillis < keyExtensionEndMillis ? timeMillis - MAX_VALIDITY.toMillis() : Long.MAX_VALUE;
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarLong(creationCutoffMillis);
        writer.writeVarLong(keyExtensionEndMillis);
    }

    static ReplayGuard readFrom(ByteReader reader) {
        return new ReplayGuard(reader.readVarLong(), reader.readVarLong());
    }
}
