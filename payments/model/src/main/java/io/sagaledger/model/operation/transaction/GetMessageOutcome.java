package io.sagaledger.model.operation.transaction;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.Request;
import io.sagaledger.model.TransactionIds;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.Sharding;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;

/**
 * Reads the unexpired outcome of {@code key}, or answers {@code transfer_not_found}. No client sees this operation.
 *
 * @param shard the shard to read, or {@link #CLAIM_SHARD}
 * @param creationMillis if not 0, an expired outcome with this {@code creationMillis} is found too, unless it is only in the archive
 */
public record GetMessageOutcome(MessageKey key, int shard, long creationMillis, boolean confirmed)
        implements Request.ForTransaction {
    /** Selects the shard on which {@link StoreMessageOutcome} executes. */
    public static final int CLAIM_SHARD = -1;

    public static final OperationSpec<GetMessageOutcome> SPEC = new OperationSpec<>(
            240,
            FeatureLevel.LEVEL_6,
            GetMessageOutcome.class,
            Authorization.ANY_CALLER,
            WorkClass.READ,
            ShardKey.TRANSACTION,
            Idempotency.NATURAL,
            GetMessageOutcome::readFields,
            List.of());

    public GetMessageOutcome(MessageKey key, boolean confirmed) {
        this(key, CLAIM_SHARD, 0, confirmed);
    }

    @Override
    public PackedKey transactionId() {
        return key.id();
    }

    @Override
    public int getShard(Sharding sharding) {
        return shard == CLAIM_SHARD ? TransactionIds.getClaimShard(key.id(), sharding) : shard;
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        key.writeTo(writer);
        writer.writeSignedVarLong(shard);
        writer.writeSignedVarLong(creationMillis);
        writer.writeBoolean(confirmed);
    }

    private static GetMessageOutcome readFields(ByteReader reader) {
        return new GetMessageOutcome(
                MessageKey.readFrom(reader),
                (int) reader.readSignedVarLong(),
                reader.readSignedVarLong(),
                reader.readBoolean());
    }
}
