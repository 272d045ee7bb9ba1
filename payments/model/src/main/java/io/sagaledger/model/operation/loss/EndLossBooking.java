package io.sagaledger.model.operation.loss;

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

/** Records whether the deposit or withdrawal with {@code key}, which books the loss {@code id}, has {@code completed} or was declined. */
public record EndLossBooking(TransferId id, String key, boolean completed) implements Request.ForTransfer {
    public static final OperationSpec<EndLossBooking> SPEC = new OperationSpec<>(
            73,
            FeatureLevel.LEVEL_3,
            EndLossBooking.class,
            Authorization.OPERATOR,
            WorkClass.DECISION,
            ShardKey.TRANSFER,
            Idempotency.NATURAL,
            EndLossBooking::readFields,
            List.of());

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        id.writeTo(writer);
        writer.writeString(key);
        writer.writeBoolean(completed);
    }

    private static EndLossBooking readFields(ByteReader reader) {
        return new EndLossBooking(TransferId.readFrom(reader), reader.readString(), reader.readBoolean());
    }
}
