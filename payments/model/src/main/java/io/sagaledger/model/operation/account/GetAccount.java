package io.sagaledger.model.operation.account;

import io.sagaledger.codec.RowLayout;
import io.sagaledger.codec.RowRecord;
import io.sagaledger.model.Request;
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

/** Reads one account. */
public record GetAccount(long account, boolean confirmed) implements Request.ForAccount, RowOperation {

    private static final RowLayout LAYOUT = new RowLayout();
    private static final int ACCOUNT = LAYOUT.addColumn();
    private static final int CONFIRMED = LAYOUT.addColumn();

    public static final OperationSpec<GetAccount> SPEC = new OperationSpec<>(
            15,
            FeatureLevel.LEVEL_1,
            GetAccount.class,
            Authorization.ACCOUNT_OWNER,
            WorkClass.READ,
            ShardKey.ACCOUNT,
            Idempotency.NATURAL,
            new RowDecoder<>(LAYOUT, (row, _) -> new GetAccount(row.get(ACCOUNT), row.get(CONFIRMED) != 0)),
            List.of(new ApiRoute(
                    "get_account",
                    "GET /v1/accounts/{id}",
                    FieldSet.of(Field.ID, Field.CONSISTENCY),
                    FieldSet.EMPTY,
                    ResultShape.ACCOUNT,
                    RowHandler.copyParsed(GetAccount::parseFields))));

    private static GetAccount parseFields(RequestFields fields) {
        return new GetAccount(fields.getPositiveInteger(Field.ID), FieldParsers.parseConfirmed(fields));
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void copyTo(RowRecord target) {
        target.startRecord(SPEC.code(), LAYOUT.getColumnCount());
        target.set(ACCOUNT, account);
        target.set(CONFIRMED, confirmed ? 1 : 0);
    }
}
