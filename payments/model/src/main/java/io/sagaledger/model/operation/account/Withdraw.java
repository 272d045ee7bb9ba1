package io.sagaledger.model.operation.account;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.KeyCodec;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.api.ApiRoute;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.FieldSet;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.RequestFields;
import io.sagaledger.model.api.ResultShape;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;

/** Redeems money from {@code account}. */
public record Withdraw(long account, String key, long amount) implements Request.KeyedWrite {
    public static final OperationSpec<Withdraw> SPEC = new OperationSpec<>(
            4,
            FeatureLevel.LEVEL_1,
            Withdraw.class,
            Authorization.OPERATOR,
            WorkClass.NEW_WRITE,
            ShardKey.ACCOUNT,
            Idempotency.KEYED,
            Withdraw::readFields,
            List.of(new ApiRoute(
                    "withdraw",
                    "POST /v1/accounts/{id}/withdrawals",
                    FieldSet.of(Field.ID, Field.KEY),
                    FieldSet.of(Field.AMOUNT),
                    ResultShape.NEW_TRANSFER,
                    ApiRoute.submitParsed(Withdraw::parseFields))));

    private static Withdraw parseFields(RequestFields fields) {
        return new Withdraw(
                fields.getPositiveInteger(Field.ID), fields.getKeySpelling(), fields.getPositiveInteger(Field.AMOUNT));
    }

    @Override
    public boolean isRetryOf(Response.Transfer original) {
        return original.kind() == TransferKind.WITHDRAWAL && amount == original.amount();
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeVarLong(account);
        KeyCodec.writeKey(key, writer);
        writer.writeVarLong(amount);
    }

    private static Withdraw readFields(ByteReader reader) {
        return new Withdraw(reader.readVarLong(), KeyCodec.readKey(reader), reader.readVarLong());
    }
}
