package io.sagaledger.model.operation.transaction;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;

/**
 * Stores {@code outcome} on the shard of the claims of the key's id, unless {@code key} has an unexpired one. The response is the stored outcome.
 * No client sees this operation.
 *
 * @param blocksClaims whether the id is a transaction id, which a request with the key's content can then no longer claim
 */
public record StoreMessageOutcome(MessageKey key, Response.MessageOutcome outcome, boolean blocksClaims)
        implements Request.ForTransaction {
    public static final OperationSpec<StoreMessageOutcome> SPEC = new OperationSpec<>(
            239,
            FeatureLevel.LEVEL_6,
            StoreMessageOutcome.class,
            Authorization.ANY_CALLER,
            WorkClass.NEW_WRITE,
            ShardKey.TRANSACTION,
            Idempotency.KEYED,
            StoreMessageOutcome::readFields,
            List.of());

    @Override
    public PackedKey transactionId() {
        return key.id();
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        key.writeTo(writer);
        outcome.writeFields(writer);
        writer.writeBoolean(blocksClaims);
    }

    private static StoreMessageOutcome readFields(ByteReader reader) {
        return new StoreMessageOutcome(
                MessageKey.readFrom(reader), Response.MessageOutcome.readFields(reader), reader.readBoolean());
    }
}
