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
 * Reads the holder of {@code claim}, if the caller may see it. No client sees this operation.
 *
 * @param minLogTimeMillis the log time that a confirmed read awaits: 0, a time, or {@link #PRESENT_TIME}
 * @param detectsRefunds as in {@code GetTransfer}
 */
public record FindClaimHolder(
        Response.Claim claim, PackedKey transactionId, long minLogTimeMillis, boolean confirmed, boolean detectsRefunds)
        implements Request.ForAccount {
    public static final long PRESENT_TIME = 1;

    public static final OperationSpec<FindClaimHolder> SPEC = new OperationSpec<>(
            237,
            FeatureLevel.LEVEL_5,
            FindClaimHolder.class,
            Authorization.ANY_CALLER,
            WorkClass.READ,
            ShardKey.ACCOUNT,
            Idempotency.NATURAL,
            FindClaimHolder::readFields,
            List.of());

    @Override
    public long account() {
        return claim.account();
    }

    @Override
    public long getMinLogTimeMillis(long nowMillis) {
        return minLogTimeMillis == PRESENT_TIME ? nowMillis : minLogTimeMillis;
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        claim.writeFields(writer);
        transactionId.writeTo(writer);
        writer.writeVarLong(minLogTimeMillis);
        writer.writeBoolean(confirmed);
        writer.writeBoolean(detectsRefunds);
    }

    private static FindClaimHolder readFields(ByteReader reader) {
        return new FindClaimHolder(
                Response.Claim.readFields(reader),
                PackedKey.readFrom(reader),
                reader.readVarLong(),
                reader.readBoolean(),
                reader.readBoolean());
    }
}
