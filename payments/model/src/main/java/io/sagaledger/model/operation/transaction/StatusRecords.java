package io.sagaledger.model.operation.transaction;

import com.dynatrace.hash4j.hashing.Hashing;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.Response;

/**
 * Stores the outcome of a transaction under the names that a pacs.028 has for it, which lack its content. The first outcome of a name stays.
 * A record is found until it leaves the local history.
 *
 * @param messageType such as {@code pacs.008}
 * @param messageId the sender's id of the message
 */
public record StatusRecords(int participantId, String messageType, String messageId) {
    /** The type of the messages of {@link TransferOutcomes}. */
    public static final String CREDIT_TRANSFER = "pacs.008";

    /** All records have this {@code creationMillis}, so that a read finds an expired one too. */
    private static final long CREATION_MILLIS = 1;

    /** {@code transactionName} selects the transaction within its message. */
    public StoreMessageOutcome createWrite(String transactionName, Response.MessageOutcome outcome) {
        return new StoreMessageOutcome(
                createKey(transactionName),
                new Response.MessageOutcome(
                        outcome.rejection(),
                        outcome.transferId(),
                        outcome.value(),
                        CREATION_MILLIS,
                        outcome.execution()),
                false);
    }

    public GetMessageOutcome createRead(String transactionName) {
        return new GetMessageOutcome(createKey(transactionName), GetMessageOutcome.CLAIM_SHARD, CREATION_MILLIS, true);
    }

    /** The hash is stored, so its input must not change. It is part of the id, because an owner admits one write per id at a time. */
    private MessageKey createKey(String transactionName) {
        long hash = Hashing.komihash5_0()
                .hashStream()
                .putString(messageType)
                .putString(messageId)
                .putString(transactionName)
                .getAsLong();
        return new MessageKey(participantId, PackedKey.of("status " + Long.toHexString(hash)), 0);
    }
}
