package io.sagaledger.model.operation.transfer;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.PackedKey;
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

/** Like {@link GetTransfer}, for the transfer of a key that has not expired. In a batch, it is {@code get_transfer} without an id. */
public record FindTransfer(long account, PackedKey packedKey, boolean confirmed, boolean detectsRefunds)
        implements Request.ForKey {
    public static final OperationSpec<FindTransfer> SPEC = new OperationSpec<>(
            18,
            FeatureLevel.LEVEL_1,
            FindTransfer.class,
            Authorization.ACCOUNT_OWNER,
            WorkClass.READ,
            ShardKey.ACCOUNT,
            Idempotency.NATURAL,
            FindTransfer::readFields,
            List.of(new ApiRoute(
                    null,
                    "GET /v1/transfers",
                    Field.toMask(Field.PAYER, Field.KEY, Field.CONSISTENCY),
                    Field.toMask(),
                    ResultShape.STORED_OBJECT,
                    (fields, call) -> TransferReadCall.readTransfer(parseFields(fields), call))));

    /** Keys expire in log time. A shorter delay would cost an idle shard an entry for nearly every lookup. */
    public static final long MAX_EXPIRY_DELAY_MILLIS = 10_000;

    public FindTransfer(long account, String key, boolean confirmed) {
        this(account, PackedKey.of(key), confirmed, false);
    }

    @Override
    public String key() {
        return packedKey.toString();
    }

    private static FindTransfer parseFields(RequestFields fields) {
        return new FindTransfer(
                fields.getPositiveInteger(Field.PAYER),
                PackedKey.of(fields.getKeySpelling()),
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
    public void writeFields(ByteWriter writer) {
        writer.writeVarLong(account);
        packedKey.writeTo(writer);
        writer.writeBoolean(confirmed);
        writer.writeBoolean(detectsRefunds);
    }

    private static FindTransfer readFields(ByteReader reader) {
        return new FindTransfer(
                reader.readVarLong(), PackedKey.readFrom(reader), reader.readBoolean(), reader.readBoolean());
    }
}
