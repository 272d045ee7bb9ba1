package io.sagaledger.model.operation.transfer;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.Row;
import io.sagaledger.codec.RowLayout;
import io.sagaledger.codec.RowRecord;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.ExpectedPayment;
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
import org.jspecify.annotations.Nullable;

/**
 * A participant answers the call that the owner of {@code epoch} made to its endpoint for {@code role}. It decides only that role's step
 * of the saga {@code id}. Each leg of a group has its own id.
 *
 * @param reasonCode has no effect if {@code approved}
 * @param txId the {@code OrgnlTxId} of a pacs.002. The verdict is refused if it contradicts the transfer.
 * @param expected the other references of a pacs.002, likewise. Any but {@link ExpectedPayment#ANY} needs level 6.
 */
public record SubmitVerdict(
        TransferId id,
        ApprovalRole role,
        boolean approved,
        long epoch,
        @Nullable String reasonCode,
        @Nullable String txId,
        ExpectedPayment expected)
        implements Request.ForTransfer, RowOperation {
    private static final RowLayout LAYOUT = new RowLayout();
    private static final IdColumns ID = IdColumns.addTo(LAYOUT);
    private static final int ROLE = LAYOUT.addColumn();
    private static final int TAIL_FLAGS = LAYOUT.addColumn();
    private static final int APPROVED = LAYOUT.addColumn();
    private static final int EPOCH = LAYOUT.addColumn();

    private static final int HAS_REASON_CODE = 1;
    private static final int HAS_TX_ID = 2;
    private static final int HAS_EXPECTED = 4;

    public static final OperationSpec<SubmitVerdict> SPEC = new OperationSpec<>(
            101,
            FeatureLevel.LEVEL_3,
            SubmitVerdict.class,
            Authorization.ANY_CALLER,
            WorkClass.DECISION,
            ShardKey.TRANSFER,
            Idempotency.NATURAL,
            new RowDecoder<>(LAYOUT, SubmitVerdict::readFields),
            List.of(new ApiRoute(
                    "submit_verdict",
                    "POST /v1/transfers/{id}/verdict",
                    FieldSet.of(Field.ID),
                    FieldSet.of(Field.APPROVED, Field.EPOCH, Field.TYPE, Field.REASON_CODE),
                    ResultShape.STORED_OBJECT,
                    RowHandler.copyParsed(SubmitVerdict::parseFields))));

    /** Stands for the epoch in which the verdict is applied. It serves a pacs.002, which has no epoch; no JSON request can name it. */
    public static final long CURRENT_EPOCH = Long.MAX_VALUE;

    public SubmitVerdict(TransferId id, ApprovalRole role, boolean approved, long epoch, @Nullable String reasonCode) {
        this(id, role, approved, epoch, reasonCode, null);
    }

    public SubmitVerdict(
            TransferId id,
            ApprovalRole role,
            boolean approved,
            long epoch,
            @Nullable String reasonCode,
            @Nullable String txId) {
        this(id, role, approved, epoch, reasonCode, txId, ExpectedPayment.ANY);
    }

    /** Creates the verdict of the payer's participant. */
    public SubmitVerdict(TransferId id, boolean approved, long epoch) {
        this(id, ApprovalRole.PAYER, approved, epoch, null);
    }

    private static SubmitVerdict parseFields(RequestFields fields) {
        boolean approved = fields.getBoolean(Field.APPROVED);
        long epoch = fields.getInteger(Field.EPOCH, 0, RequestFields.MAX_INTEGER);
        boolean ofPayee = fields.isAlternativeSelected(
                Field.TYPE, ApprovalRole.PAYER.getRequestType(), ApprovalRole.PAYEE.getRequestType());
        String reasonCode = FieldParsers.parseOptionalReasonCode(fields);
        return new SubmitVerdict(
                FieldParsers.parseTransferId(fields),
                ofPayee ? ApprovalRole.PAYEE : ApprovalRole.PAYER,
                approved,
                epoch,
                reasonCode);
    }

    public SubmitVerdict withExpected(ExpectedPayment newExpected) {
        return new SubmitVerdict(id, role, approved, epoch, reasonCode, txId, newExpected);
    }

    public boolean hasExpected() {
        return !expected.equals(ExpectedPayment.ANY);
    }

    @Override
    public int getMinFeatureLevel() {
        return hasExpected() ? FeatureLevel.LEVEL_6 : SPEC.minFeatureLevel();
    }

    /** A shard at level 5 cannot compare {@code expected}, so the gateway does. */
    @Override
    public void continueCall(Response response, RouteCall call) {
        if (hasExpected() && response instanceof Response.Problem problem && problem.code() == ErrorCode.CONFLICT) {
            submitAfterComparison(call, false);
        } else {
            call.sendView(response);
        }
    }

    /** The references of a transfer never change, so a local read that agrees with them is sufficient. */
    private void submitAfterComparison(RouteCall call, boolean confirmed) {
        call.submitRequest(call.getPrincipal(), new GetTransfer(id, confirmed), response -> {
            Response problem =
                    response instanceof Response.Transfer transfer ? expected.findMismatch(transfer) : response;
            if (problem == null) {
                call.submitRequest(withExpected(ExpectedPayment.ANY));
            } else if (confirmed) {
                call.sendView(problem);
            } else {
                submitAfterComparison(call, true);
            }
        });
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void copyTo(RowRecord target) {
        target.startRecord(SPEC.code(), LAYOUT.getColumnCount());
        ID.setId(target.getRow(), id);
        target.set(ROLE, role.getCode());
        target.set(
                TAIL_FLAGS,
                (reasonCode == null ? 0 : HAS_REASON_CODE)
                        | (txId == null ? 0 : HAS_TX_ID)
                        | (hasExpected() ? HAS_EXPECTED : 0));
        target.set(APPROVED, approved ? 1 : 0);
        target.set(EPOCH, epoch);
        if (reasonCode != null || txId != null || hasExpected()) {
            target.writeTail(this::writeTail);
        }
    }

    private void writeTail(ByteWriter tail) {
        if (reasonCode != null) {
            tail.writeString(reasonCode);
        }
        if (txId != null) {
            tail.writeString(txId);
        }
        if (hasExpected()) {
            expected.writeTo(tail);
        }
    }

    private static SubmitVerdict readFields(Row row, ByteReader tail) {
        return new SubmitVerdict(
                ID.getId(row),
                ApprovalRole.CODES.get(row.getInt(ROLE)),
                row.get(APPROVED) != 0,
                row.get(EPOCH),
                (row.get(TAIL_FLAGS) & HAS_REASON_CODE) == 0 ? null : tail.readString(),
                (row.get(TAIL_FLAGS) & HAS_TX_ID) == 0 ? null : tail.readString(),
                (row.get(TAIL_FLAGS) & HAS_EXPECTED) == 0 ? ExpectedPayment.ANY : ExpectedPayment.readFrom(tail));
    }
}
