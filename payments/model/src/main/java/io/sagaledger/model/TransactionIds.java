package io.sagaledger.model;

import com.dynatrace.hash4j.hashing.Hashing;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.RequestFields;
import io.sagaledger.replica.machine.Sharding;
import org.jspecify.annotations.Nullable;

/** The syntax and the placement of a {@code transaction_id}, and the times that its claim covers. */
public final class TransactionIds {
    public static final int MAX_LENGTH = 64;

    /** A claim covers the transfers that start at most this long before its anchor time, so a retry can supply a lost one. */
    public static final long WINDOW_BEFORE_MILLIS = 30_000;

    /** Likewise after its anchor time. A claim without a transfer delays another account's use of the id for at most this long. */
    public static final long WINDOW_AFTER_MILLIS = 2_000;

    /** Refuses a new transfer that must be repeated with {@code CreateTransfer.withClaimChecked}. No client sees it. */
    public static final Response.Problem CLAIM_CHECK_REQUIRED =
            new Response.Problem(ErrorCode.CONFLICT, "The claim of the transaction_id must be checked first.");

    /** Refuses a claim that must be repeated with its {@code contentHash}. No client sees it. */
    public static final Response.Problem CONTENT_HASH_REQUIRED =
            new Response.Problem(ErrorCode.CONFLICT, "A claim of this transaction_id needs the hash of its request.");

    private TransactionIds() {}

    /** Returns the required {@code transaction_id}. */
    public static String parseTransactionId(RequestFields fields) {
        String id = fields.getText(Field.TRANSACTION_ID, 1, MAX_LENGTH);
        for (int index = 0; index < id.length(); index++) {
            if (Character.isISOControl(id.charAt(index))) {
                throw fields.createInvalidField(Field.TRANSACTION_ID, "must not contain control characters");
            }
        }
        return id;
    }

    /** Returns the spelling of the key of a transfer that has a {@code transaction_id}. */
    public static PackedKey parseAsKey(RequestFields fields) {
        String id = parseTransactionId(fields);
        if (fields.hasValue(Field.KEY)
                && !IdempotencyKeys.parseSpelling(fields.getKeySpelling()).equals(id)) {
            throw fields.createInvalidField(
                    Field.TRANSACTION_ID, "serves as the idempotency key, so a key must be omitted or equal it");
        }
        return PackedKey.of(IdempotencyKeys.spellKey(id));
    }

    /** Returns a hash of {@code id} that is independent of the key index's. It is part of the storage format. */
    public static long computeFingerprint(PackedKey id) {
        return id.hashCharacters(Hashing.komihash5_0());
    }

    /** Returns the shard that has the claims of {@code id}. It omits the participant, whose number a lookup by name does not know. */
    public static int getClaimShard(PackedKey id, Sharding sharding) {
        return sharding.getShard(computeFingerprint(id));
    }

    /** Returns whether a claim with {@code anchorMillis} covers a transfer of its account that starts at {@code startMillis}. */
    public static boolean isInWindow(long anchorMillis, long startMillis) {
        return startMillis >= anchorMillis - WINDOW_BEFORE_MILLIS && startMillis <= anchorMillis + WINDOW_AFTER_MILLIS;
    }

    /** Returns the problem of a message whose {@code txId} contradicts {@code transfer}, or null. A message about a refund has the original's id. */
    public static Response.@Nullable Problem findTxIdMismatch(String txId, Response.Transfer transfer) {
        return transfer.refundOf() != null
                        || txId.equals(transfer.getTransactionId())
                        || txId.equals(transfer.id().toApiString())
                ? null
                : new Response.Problem(
                        ErrorCode.TRANSFER_NOT_FOUND,
                        "the payment with id=%s does not have TxId=%s"
                                .formatted(transfer.id().toApiString(), txId));
    }
}
