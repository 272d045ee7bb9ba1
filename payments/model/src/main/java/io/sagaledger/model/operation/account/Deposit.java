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

/** Issues money into {@code account}. */
public record Deposit(long account, String key, long amount) implements Request.KeyedWrite {
    public static final OperationSpec<Deposit> SPEC = new OperationSpec<>(
            3,
            FeatureLevel.LEVEL_1,
            Deposit.class,
            Authorization.OPERATOR,
            WorkClass.NEW_WRITE,
            ShardKey.ACCOUNT,
            Idempotency.KEYED,
            Deposit::readFields,
            List.of(new ApiRoute(
                    "deposit",
                    "POST /v1/accounts/{id}/deposits",
                    FieldSet.of(Field.ID, Field.KEY),
                    FieldSet.of(Field.AMOUNT),
                    ResultShape.NEW_TRANSFER,
                    ApiRoute.submitParsed(Deposit::parseFields))));

    private static Deposit parseFields(RequestFields fields) {
        return new Deposit(
                fields.getPositiveInteger(Field.ID), fields.getKeySpelling(), fields.getPositiveInteger(Field.AMOUNT));
    }

    @Override
    public boolean isRetryOf(Response.Transfer original) {
        return original.kind() == TransferKind.DEPOSIT && amount == original.amount();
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

    private static Deposit readFields(ByteReader reader) {
        return new Deposit(reader.readVarLong(), KeyCodec.readKey(reader), reader.readVarLong());
    }
}
