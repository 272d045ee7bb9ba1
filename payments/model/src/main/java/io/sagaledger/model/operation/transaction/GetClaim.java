package io.sagaledger.model.operation.transaction;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.Request;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a claim of {@code transactionId}. No client sees it.
 *
 * @param participant the participant's name, or null if {@code participantId} selects it
 * @param skipCount the number of newer claims to skip
 * @param skipsExpired whether the read may omit expired claims, and so needs no archive. Release 0.5.0 ignores it.
 */
public record GetClaim(
        @Nullable String participant,
        int participantId,
        PackedKey transactionId,
        int skipCount,
        boolean confirmed,
        boolean skipsExpired)
        implements Request.ForTransaction {
    public static final OperationSpec<GetClaim> SPEC = new OperationSpec<>(
            236,
            FeatureLevel.LEVEL_5,
            GetClaim.class,
            Authorization.ANY_CALLER,
            WorkClass.READ,
            ShardKey.TRANSACTION,
            Idempotency.NATURAL,
            GetClaim::readFields,
            List.of());

    /** No later entry can then store a claim whose deadline has passed. */
    @Override
    public long getMinLogTimeMillis(long nowMillis) {
        return confirmed && skipCount == 0 ? nowMillis : 0;
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeNullableString(participant);
        writer.writeVarLong(participantId);
        transactionId.writeTo(writer);
        writer.writeVarLong(skipCount);
        writer.writeBoolean(confirmed);
        if (skipsExpired) {
            writer.writeBoolean(true);
        }
    }

    private static GetClaim readFields(ByteReader reader) {
        return new GetClaim(
                reader.readNullableString(),
                reader.readVarInt(),
                PackedKey.readFrom(reader),
                reader.readVarInt(),
                reader.readBoolean(),
                reader.hasRemaining() && reader.readBoolean());
    }
}
