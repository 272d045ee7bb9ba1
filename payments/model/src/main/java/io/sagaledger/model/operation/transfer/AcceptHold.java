package io.sagaledger.model.operation.transfer;

import io.sagaledger.codec.RowLayout;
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
import io.sagaledger.model.api.RowDecoder;
import io.sagaledger.model.api.RowHandler;
import io.sagaledger.model.api.RowOperation;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The payee's participant accepts a hold; {@code amount} 0 captures all of it. A recall stores {@code returnKey}, which identifies a pacs.004. */
public record AcceptHold(
        TransferId id, long amount, @Nullable String returnKey)
        implements Request.ForTransfer, RowOperation, MessageWrite {
    private static final RowLayout LAYOUT = new RowLayout();
    private static final IdColumns ID = IdColumns.addTo(LAYOUT);
    private static final int AMOUNT = LAYOUT.addColumn();

    public static final OperationSpec<AcceptHold> SPEC = new OperationSpec<>(
            7,
            FeatureLevel.LEVEL_1,
            AcceptHold.class,
            Authorization.ANY_CALLER,
            WorkClass.DECISION,
            ShardKey.TRANSFER,
            Idempotency.NATURAL,
            new RowDecoder<>(
                    LAYOUT,
                    (row, tail) -> new AcceptHold(
                            ID.getId(row), row.get(AMOUNT), tail.hasRemaining() ? tail.readString() : null)),
            List.of(new ApiRoute(
                    "accept_transfer",
                    "POST /v1/transfers/{id}/accept",
                    FieldSet.of(Field.ID),
                    FieldSet.of(Field.AMOUNT),
                    ResultShape.STORED_OBJECT,
                    RowHandler.copyParsed(AcceptHold::parseFields))));

    public AcceptHold(TransferId id, long amount) {
        this(id, amount, null);
    }

    private static AcceptHold parseFields(RequestFields fields) {
        long amount = fields.getIntegerOrDefault(Field.AMOUNT, 1, RequestFields.MAX_INTEGER, 0);
        return new AcceptHold(FieldParsers.parseTransferId(fields), amount);
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void copyTo(RowRecord target) {
        target.startRecord(SPEC.code(), LAYOUT.getColumnCount());
        ID.setId(target.getRow(), id);
        target.set(AMOUNT, amount);
        if (returnKey != null) {
            target.writeTail(tail -> tail.writeString(returnKey));
        }
    }
}
