package io.sagaledger.model.operation.transfer;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.RowRecord;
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
import io.sagaledger.model.api.RowHandler;
import io.sagaledger.model.api.RowOperation;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The payee's participant rejects a hold. A recall stores {@code returnKey}, which identifies a camt.029 and is null below level 5. */
public record RejectHold(
        TransferId id,
        @Nullable String reasonCode,
        @Nullable String returnKey) implements Request.ForTransfer, RowOperation {
    public static final OperationSpec<RejectHold> SPEC = new OperationSpec<>(
            61,
            FeatureLevel.LEVEL_3,
            RejectHold.class,
            Authorization.ANY_CALLER,
            WorkClass.DECISION,
            ShardKey.TRANSFER,
            Idempotency.NATURAL,
            RejectHold::readFields,
            List.of(new ApiRoute(
                    "reject_transfer",
                    "POST /v1/transfers/{id}/reject",
                    FieldSet.of(Field.ID),
                    FieldSet.of(Field.REASON_CODE),
                    ResultShape.STORED_OBJECT,
                    RowHandler.copyParsed(RejectHold::parseFields))));

    public RejectHold(TransferId id) {
        this(id, null);
    }

    public RejectHold(TransferId id, @Nullable String reasonCode) {
        this(id, reasonCode, null);
    }

    private static RejectHold parseFields(RequestFields fields) {
        return new RejectHold(FieldParsers.parseTransferId(fields), FieldParsers.parseOptionalReasonCode(fields));
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void copyTo(RowRecord target) {
        target.startRecord(SPEC.code(), 0);
        target.writeTail(tail -> {
            id.writeTo(tail);
            tail.writeNullableString(reasonCode);
            if (returnKey != null) {
                tail.writeString(returnKey);
            }
        });
    }

    private static RejectHold readFields(ByteReader reader) {
        return new RejectHold(
                TransferId.readFrom(reader),
                reader.readNullableString(),
                reader.hasRemaining() ? reader.readString() : null);
    }
}
