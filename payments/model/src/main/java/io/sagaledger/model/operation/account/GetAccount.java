package io.sagaledger.model.operation.account;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.Request;
import io.sagaledger.model.api.ApiRoute;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.FieldParsers;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.RequestFields;
import io.sagaledger.model.api.ResultShape;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;

/** Reads one account. */
public record GetAccount(long account, boolean confirmed) implements Request.ForAccount {
    public static final OperationSpec<GetAccount> SPEC = new OperationSpec<>(
            15,
            FeatureLevel.LEVEL_1,
            GetAccount.class,
            Authorization.ACCOUNT_OWNER,
            WorkClass.READ,
            ShardKey.ACCOUNT,
            Idempotency.NATURAL,
            GetAccount::readFields,
            List.of(new ApiRoute(
                    "get_account",
                    "GET /v1/accounts/{id}",
                    Field.toMask(Field.ID, Field.CONSISTENCY),
                    Field.toMask(),
                    ResultShape.ACCOUNT,
                    ApiRoute.submitParsed(GetAccount::parseFields))));

    private static GetAccount parseFields(RequestFields fields) {
        return new GetAccount(fields.getPositiveInteger(Field.ID), FieldParsers.parseConfirmed(fields));
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeVarLong(account);
        writer.writeBoolean(confirmed);
    }

    private static GetAccount readFields(ByteReader reader) {
        return new GetAccount(reader.readVarLong(), reader.readBoolean());
    }
}
