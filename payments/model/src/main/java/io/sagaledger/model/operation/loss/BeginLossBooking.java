package io.sagaledger.model.operation.loss;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.Request;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.api.ApiRoute;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.FieldSet;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.ResultShape;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;

/** Binds the loss {@code id} to {@code account}, which has {@code currency}, or to its payer if {@code account} is 0. A loss that is already bound keeps its account. */
public record BeginLossBooking(TransferId id, long account, String currency) implements Request.ForTransfer {
    public static final OperationSpec<BeginLossBooking> SPEC = new OperationSpec<>(
            72,
            FeatureLevel.LEVEL_3,
            BeginLossBooking.class,
            Authorization.OPERATOR,
            WorkClass.DECISION,
            ShardKey.TRANSFER,
            Idempotency.NATURAL,
            BeginLossBooking::readFields,
            List.of(new ApiRoute(
                    "resolve_loss",
                    "POST /v1/losses/{id}/resolve",
                    FieldSet.of(Field.ID),
                    FieldSet.of(Field.ACCOUNT),
                    ResultShape.STORED_OBJECT,
                    LossResolutionCall::executeRoute)));

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        id.writeTo(writer);
        writer.writeVarLong(account);
        writer.writeString(currency);
    }

    private static BeginLossBooking readFields(ByteReader reader) {
        return new BeginLossBooking(TransferId.readFrom(reader), reader.readVarLong(), reader.readString());
    }
}
