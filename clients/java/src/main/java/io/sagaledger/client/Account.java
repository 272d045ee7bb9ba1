package io.sagaledger.client;

import com.fasterxml.jackson.annotation.JsonProperty;
import org.jspecify.annotations.Nullable;

/**
 * An account. Amounts are in minor units.
 *
 * @param status null only if a newer node reports a status that this client does not know
 * @param balance the available balance, which excludes {@code held}
 * @param sequence the sequence of the newest entry, or null in a multi-account read
 * @param operatorControls null if the operator has set nothing, and in a multi-account read
 * @param participantControls likewise; {@code status} and {@code limits} are the stricter of the two
 * @param participant null for the operator's own accounts, and in a multi-account read
 * @param version 1 plus the number of updates, or null in a multi-account read
 * @param dailyUsed the amount that counts against the daily limit on this UTC day, or null in a multi-account read
 */
public record Account(
        long id,
        String currency,
        Status status,
        long balance,
        long held,
        @Nullable Long sequence,
        @Nullable Limits limits,
        @Nullable Controls operatorControls,
        @Nullable Controls participantControls,
        @Nullable String participant,
        @Nullable Long version,
        @Nullable Long dailyUsed) {
    /** The status and limits that one party has set. */
    public record Controls(Status status, @Nullable Limits limits) {}

    /** A frozen account can be credited but not debited. */
    public enum Status {
        @JsonProperty("open")
        OPEN,
        @JsonProperty("frozen")
        FROZEN,
        @JsonProperty("closed")
        CLOSED
    }

    /** Debit limits; null is unlimited. */
    public record Limits(
            @Nullable Long perTransfer, @Nullable Long daily) {}
}
