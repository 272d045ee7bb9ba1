package io.sagaledger.model.operation.transfer;

import io.sagaledger.codec.RowLayout;
import io.sagaledger.codec.RowRecord;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.api.ApiRoute;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.FieldParsers;
import io.sagaledger.model.api.FieldSet;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.RequestFields;
import io.sagaledger.model.api.ResultShape;
import io.sagaledger.model.api.RouteCall;
import io.sagaledger.model.api.RowDecoder;
import io.sagaledger.model.api.RowHandler;
import io.sagaledger.model.api.RowOperation;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;

/**
 * Reads a transfer that the caller may see.
 *
 * @param detectsRefunds whether a transfer that may have refunds is answered as a {@link Response.RefundCandidate}
 */
public record GetTransfer(TransferId id, boolean confirmed, boolean detectsRefunds)
        implements Request.ForTransfer, RowOperation {

    private static final RowLayout LAYOUT = new RowLayout();
    private static final IdColumns ID = IdColumns.addTo(LAYOUT);
    private static final int CONFIRMED = LAYOUT.addColumn();
    private static final int DETECTS_REFUNDS = LAYOUT.addColumn();

    public static final OperationSpec<GetTransfer> SPEC = new OperationSpec<>(
            17,
            FeatureLevel.LEVEL_1,
            GetTransfer.class,
            Authorization.ANY_CALLER,
            WorkClass.READ,
            ShardKey.TRANSFER,
            Idempotency.NATURAL,
            new RowDecoder<>(
                    LAYOUT,
                    (row, _) -> new GetTransfer(ID.getId(row), row.get(CONFIRMED) != 0, row.get(DETECTS_REFUNDS) != 0)),
            List.of(new ApiRoute(
                    "get_transfer",
                    "GET /v1/transfers/{id}",
                    FieldSet.of(Field.ID, Field.CONSISTENCY),
                    FieldSet.EMPTY,
                    ResultShape.STORED_OBJECT,
                    RowHandler.copyParsed(GetTransfer::parseFields))));

    public GetTransfer(TransferId id, boolean confirmed) {
        this(id, confirmed, false);
    }

    private static GetTransfer parseFields(RequestFields fields) {
        boolean confirmed = FieldParsers.parseConfirmed(fields);
        return new GetTransfer(FieldParsers.parseTransferId(fields), confirmed, true);
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void copyTo(RowRecord target) {
        target.startRecord(SPEC.code(), LAYOUT.getColumnCount());
        ID.setId(target.getRow(), id);
        target.set(CONFIRMED, confirmed ? 1 : 0);
        target.set(DETECTS_REFUNDS, detectsRefunds ? 1 : 0);
    }

    @Override
    public void continueCall(Response response, RouteCall call) {
        TransferReadCall.addRefundedAmount(response, confirmed, call, call::sendView);
    }
}
