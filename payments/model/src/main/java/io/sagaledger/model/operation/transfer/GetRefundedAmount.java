package io.sagaledger.model.operation.transfer;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.Request;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;

/** Like {@link GetRefundTotal}, without the refunds in flight. A gateway submits it for a caller that has read {@code original}. */
public record GetRefundedAmount(long account, TransferId original, long creditedAtMillis, boolean confirmed)
        implements Request.ForAccount {
    public static final OperationSpec<GetRefundedAmount> SPEC = new OperationSpec<>(
            63,
            FeatureLevel.LEVEL_3,
            GetRefundedAmount.class,
            Authorization.ANY_CALLER,
            WorkClass.READ,
            ShardKey.ACCOUNT,
            Idempotency.NATURAL,
            GetRefundedAmount::readFields,
            List.of());

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeVarLong(account);
        original.writeTo(writer);
        writer.writeVarLong(creditedAtMillis);
        writer.writeBoolean(confirmed);
    }

    private static GetRefundedAmount readFields(ByteReader reader) {
        return new GetRefundedAmount(
                reader.readVarLong(), TransferId.readFrom(reader), reader.readVarLong(), reader.readBoolean());
    }
}
