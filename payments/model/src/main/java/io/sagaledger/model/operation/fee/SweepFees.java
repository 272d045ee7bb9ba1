package io.sagaledger.model.operation.fee;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.KeyCodec;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferKind;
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

/** Starts a saga that moves the accrued fees of all shards in {@code currency} to {@code account}. */
public record SweepFees(long account, String key, String currency) implements Request.KeyedWrite {
    public static final OperationSpec<SweepFees> SPEC = new OperationSpec<>(
            28,
            FeatureLevel.LEVEL_2,
            SweepFees.class,
            Authorization.OPERATOR,
            WorkClass.NEW_WRITE,
            ShardKey.ACCOUNT,
            Idempotency.KEYED,
            SweepFees::readFields,
            List.of(new ApiRoute(
                    "sweep_fees",
                    "POST /v1/fees/{currency}/sweeps",
                    FieldSet.of(Field.CURRENCY, Field.KEY),
                    FieldSet.of(Field.ACCOUNT),
                    ResultShape.NEW_TRANSFER,
                    ApiRoute.submitParsed(SweepFees::parseFields))));

    private static SweepFees parseFields(RequestFields fields) {
        return new SweepFees(
                fields.getPositiveInteger(Field.ACCOUNT), fields.getKeySpelling(), FieldParsers.parseCurrency(fields));
    }

    @Override
    public boolean isRetryOf(Response.Transfer original) {
        return original.kind() == TransferKind.FEE_SWEEP && currency.equals(original.currency());
    }

    @Override
    public Field getAccountField() {
        return Field.ACCOUNT;
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeVarLong(account);
        KeyCodec.writeKey(key, writer);
        writer.writeString(currency);
    }

    private static SweepFees readFields(ByteReader reader) {
        return new SweepFees(reader.readVarLong(), KeyCodec.readKey(reader), reader.readString());
    }
}
