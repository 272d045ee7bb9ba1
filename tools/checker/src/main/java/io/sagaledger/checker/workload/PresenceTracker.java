package io.sagaledger.checker.workload;

import io.sagaledger.checker.history.BankPresence;
import io.sagaledger.checker.history.Micros;
import org.jspecify.annotations.Nullable;

/**
 * Derives from one stream's reads and acknowledgements when its node had to count the bank as online. It needs no message, so it also
 * covers a node that has stopped delivering. Thread-safe.
 */
final class PresenceTracker {
    /** The stream has a keep-alive line every 200 ms, so a longer gap means that the node or the checker has stalled. */
    private static final long MAX_READ_GAP_MICROS = 500_000;

    /** After a stall, the reader needs at most this long to read its backlog. */
    private static final long CATCH_UP_MICROS = Micros.PER_SECOND;

    /** Below the 1 s after which a line is overdue. */
    private static final long MAX_ACKNOWLEDGEMENT_MICROS = 500_000;

    private final String site;
    private long lastReadMicros;
    private long currentSinceMicros;
    private @Nullable BankPresence candidate;

    /** {@code openedMicros} is the time at which the stream's first line was read. */
    PresenceTracker(String site, long openedMicros) {
        this.site = site;
        lastReadMicros = openedMicros;
        currentSinceMicros = openedMicros;
    }

    /** Records that the stream's own node had the acknowledgement of every line that was read before {@code startMicros}. */
    synchronized void recordAcknowledgement(long startMicros, long endMicros) {
        if (candidate == null
                && startMicros >= currentSinceMicros
                && endMicros - startMicros <= MAX_ACKNOWLEDGEMENT_MICROS) {
            candidate = new BankPresence(site, startMicros, endMicros);
        }
    }

    /** Records a message or a keep-alive line. Returns the presence that it proves, because the stream has outlasted an acknowledgement, or null. */
    synchronized @Nullable BankPresence recordRead(long nowMicros) {
        boolean hasStalled = nowMicros - lastReadMicros > MAX_READ_GAP_MICROS;
        BankPresence proven = hasStalled ? null : candidate;
        candidate = null;
        lastReadMicros = nowMicros;
        if (hasStalled) {
            currentSinceMicros = nowMicros + CATCH_UP_MICROS;
        }
        return proven;
    }
}
