package io.sagaledger.model.operation.transfer;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.Request;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.api.ApiRoute;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.FieldParsers;
import io.sagaledger.model.api.FieldSet;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.RequestFields;
import io.sagaledger.model.api.ResultShape;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;

/** The payer's participant releases a voidable hold. */
public record VoidHold(TransferId id) implements Request.ForTransfer {
    public static final OperationSpec<VoidHold> SPEC = new OperationSpec<>(
            60,
            FeatureLevel.LEVEL_3,
            VoidHold.class,
            Authorization.ANY_CALLER,
            WorkClass.DECISION,
            ShardKey.TRANSFER,
            Idempotency.NATURAL,
            VoidHold::readFields,
            List.of(new ApiRoute(
                    "void_transfer",
                    "POST /v1/transfers/{id}/void",
                    FieldSet.of(Field.ID),
                    FieldSet.EMPTY,
                    ResultShape.STORED_OBJECT,
                    ApiRoute.submitParsed(VoidHold::parseFields))));

    private static VoidHold parseFields(RequestFields fields) {
        return new VoidHold(FieldParsers.parseTransferId(fields));
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        id.writeTo(writer);
    }

    private static VoidHold readFields(ByteReader reader) {
        return new VoidHold(TransferId.readFrom(reader));
    }
}
