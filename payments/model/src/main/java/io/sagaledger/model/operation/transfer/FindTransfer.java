package io.sagaledger.model.operation.transfer;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.Row;
import io.sagaledger.codec.RowLayout;
import io.sagaledger.codec.RowRecord;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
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
import io.sagaledger.model.operation.transaction.TransactionLookup;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.RequestRow;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;

/** Like {@link GetTransfer}, for the transfer of a key that has not expired. In a batch, it is {@code get_transfer} without an id. */
public record FindTransfer(long account, PackedKey packedKey, boolean confirmed, boolean detectsRefunds)
        implements Request.ForKey, RowOperation {

    private static final RowLayout LAYOUT = new RowLayout();
    private static final int ACCOUNT = LAYOUT.addColumn();
    private static final int KEY_HIGH_BITS = LAYOUT.addFixedWidthColumn();
    private static final int KEY_LOW_BITS = LAYOUT.addFixedWidthColumn();
    private static final int CONFIRMED = LAYOUT.addColumn();
    private static final int DETECTS_REFUNDS = LAYOUT.addColumn();

    public static final OperationSpec<FindTransfer> SPEC = new OperationSpec<>(
            18,
            FeatureLevel.LEVEL_1,
            FindTransfer.class,
            Authorization.ACCOUNT_OWNER,
            WorkClass.READ,
            ShardKey.ACCOUNT,
            Idempotency.NATURAL,
            new RowDecoder<>(LAYOUT, FindTransfer::readFields),
            List.of(new ApiRoute(
                    null,
                    "GET /v1/transfers",
                    FieldSet.of(Field.PAYER, Field.KEY, Field.PARTICIPANT, Field.TRANSACTION_ID, Field.CONSISTENCY),
                    FieldSet.EMPTY,
                    ResultShape.STORED_OBJECT,
                    new Handler())));

    /** Keys expire in log time. A shorter delay would cost an idle shard an entry for nearly every lookup. */
    public static final long MAX_EXPIRY_DELAY_MILLIS = 10_000;

    public FindTransfer(long account, String key, boolean confirmed) {
        this(account, PackedKey.of(key), confirmed, false);
    }

    @Override
    public String key() {
        return packedKey.toString();
    }

    /** With a {@code transaction_id}, the route is a {@link TransactionLookup}. */
    private static final class Handler implements RowHandler {
        @Override
        public boolean isRow(RequestFields fields) {
            return !fields.hasValue(Field.TRANSACTION_ID) && !fields.hasValue(Field.PARTICIPANT);
        }

        @Override
        public RowOperation parseRow(RequestFields fields, RequestRow target) {
            FindTransfer request = parseFields(fields);
            request.copyTo(target);
            return request;
        }

        @Override
        public void executeRoute(RequestFields fields, RouteCall call) {
            if (isRow(fields)) {
                RowHandler.super.executeRoute(fields, call);
            } else {
                TransactionLookup.executeRoute(fields, call);
            }
        }
    }

    private static FindTransfer parseFields(RequestFields fields) {
        return new FindTransfer(
                fields.getPositiveInteger(Field.PAYER),
                fields.getPackedKey(),
                FieldParsers.parseConfirmed(fields),
                true);
    }

    @Override
    public Field getAccountField() {
        return Field.PAYER;
    }

    @Override
    public long getMinLogTimeMillis(long nowMillis) {
        return nowMillis - MAX_EXPIRY_DELAY_MILLIS;
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void copyTo(RowRecord target) {
        target.startRecord(SPEC.code(), LAYOUT.getColumnCount());
        target.set(ACCOUNT, account);
        target.set(KEY_HIGH_BITS, packedKey.highBits());
        target.set(KEY_LOW_BITS, packedKey.lowBits());
        target.set(CONFIRMED, confirmed ? 1 : 0);
        target.set(DETECTS_REFUNDS, detectsRefunds ? 1 : 0);
        String keyText = packedKey.text();
        if (keyText != null) {
            target.writeTail(tail -> tail.writeString(keyText));
        }
    }

    @Override
    public void continueCall(Response response, RouteCall call) {
        TransferReadCall.addRefundedAmount(response, confirmed, call, call::sendView);
    }

    private static FindTransfer readFields(Row row, ByteReader tail) {
        return new FindTransfer(
                row.get(ACCOUNT),
                new PackedKey(
                        row.get(KEY_HIGH_BITS), row.get(KEY_LOW_BITS), tail.hasRemaining() ? tail.readString() : null),
                row.get(CONFIRMED) != 0,
                row.get(DETECTS_REFUNDS) != 0);
    }
}
