package io.sagaledger.model.operation.transfer;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;

/**
 * Reads how much of {@code original} its payee {@code account} has refunded. It is not found if the history that would tell is deleted.
 *
 * @param creditedAtMillis the time of the original's credit step, which is a log time of this shard
 * @param reconciledGeneration the generation of this shard for which the payer's shard has verified the credit
 */
public record GetRefundTotal(
        long account, TransferId original, long creditedAtMillis, long reconciledGeneration, boolean confirmed)
        implements Request.ForAccount {
    public static final OperationSpec<GetRefundTotal> SPEC = new OperationSpec<>(
            42,
            FeatureLevel.LEVEL_2,
            GetRefundTotal.class,
            Authorization.ACCOUNT_OWNER,
            WorkClass.READ,
            ShardKey.ACCOUNT,
            Idempotency.NATURAL,
            GetRefundTotal::readFields,
            List.of());

    /** Returns a local read for a completed {@code original}. The shard checks at the refund that the result is recent enough. */
    public static GetRefundTotal of(Response.Transfer original, long reconciledGeneration) {
        return of(original, reconciledGeneration, false);
    }

    static GetRefundTotal of(Response.Transfer original, long reconciledGeneration, boolean confirmed) {
        return new GetRefundTotal(
                original.payee(), original.id(), getCreditMillis(original), reconciledGeneration, confirmed);
    }

    static long getCreditMillis(Response.Transfer original) {
        return original.steps().stream()
                .filter(step -> step.name() == Step.Name.CREDIT)
                .findFirst()
                .orElseThrow()
                .timeMillis();
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeVarLong(account);
        original.writeTo(writer);
        writer.writeVarLong(creditedAtMillis);
        writer.writeSignedVarLong(reconciledGeneration);
        writer.writeBoolean(confirmed);
    }

    static GetRefundTotal readFields(ByteReader reader) {
        return new GetRefundTotal(
                reader.readVarLong(),
                TransferId.readFrom(reader),
                reader.readVarLong(),
                reader.readSignedVarLong(),
                reader.readBoolean());
    }
}
