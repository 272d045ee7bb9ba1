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

/**
 * Reads the transfer that a refund names, with the id under which its payee was credited. The two ids differ only if a retry completed the
 * transfer after a forced recovery. A transfer whose credit is lost is refused.
 */
public record GetRefundOriginal(TransferId id, boolean confirmed) implements Request.ForTransfer {
    public static final OperationSpec<GetRefundOriginal> SPEC = new OperationSpec<>(
            70,
            FeatureLevel.LEVEL_3,
            GetRefundOriginal.class,
            Authorization.ANY_CALLER,
            WorkClass.READ,
            ShardKey.TRANSFER,
            Idempotency.NATURAL,
            GetRefundOriginal::readFields,
            List.of());

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        id.writeTo(writer);
        writer.writeBoolean(confirmed);
    }

    private static GetRefundOriginal readFields(ByteReader reader) {
        return new GetRefundOriginal(TransferId.readFrom(reader), reader.readBoolean());
    }
}
