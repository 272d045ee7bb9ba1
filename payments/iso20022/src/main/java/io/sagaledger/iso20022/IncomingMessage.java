package io.sagaledger.iso20022;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A message that has no fault as a whole. The BICs are the sender's claims, and have 11 characters.
 *
 * @param creationTime null if it is absent or invalid in a message that moves no money. A time without an offset counts as UTC.
 * @param transactions at least one, in document order; each has the class that belongs to {@code type}, or is an {@link InvalidTransaction}
 */
public record IncomingMessage(
        MessageType type,
        MessageReference reference,
        @Nullable Instant creationTime,
        boolean hasTimeOffset,
        @Nullable String senderBic,
        @Nullable String receiverBic,
        List<Transaction> transactions) {
    public static final int MAX_TRANSACTION_COUNT = 1_000;

    public IncomingMessage {
        transactions = List.copyOf(transactions);
    }
}
