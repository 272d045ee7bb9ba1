package io.sagaledger.model.operation.transfer;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.KeyCodec;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.api.ApiRoute;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.FieldSet;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.ResultShape;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Starts a saga from the original payee {@code account}. {@link RefundCall} copies the fields of the completed original, and the total of its refunds. */
public record CreateRefund(
        long account,
        String key,
        long payee,
        long amount,
        TransferId original,
        long originalCapturedAmount,
        long originalFinishedAtMillis,
        Response.RefundTotal storedTotal,
        @Nullable String reasonCode,
        long timeoutMillis)
        implements Request.Payment {
    public static final OperationSpec<CreateRefund> SPEC = new OperationSpec<>(
            62,
            FeatureLevel.LEVEL_3,
            CreateRefund.class,
            Authorization.ACCOUNT_OWNER,
            WorkClass.NEW_WRITE,
            ShardKey.ACCOUNT,
            Idempotency.KEYED,
            CreateRefund::readFields,
            List.of(new ApiRoute(
                    "create_refund",
                    "POST /v1/transfers/{id}/refunds",
                    FieldSet.of(Field.ID, Field.KEY),
                    FieldSet.of(Field.AMOUNT, Field.REASON_CODE, Field.TIMEOUT_MS),
                    ResultShape.STORED_OBJECT,
                    (fields, call) -> new RefundCall(fields, call).startRefund())));

    public CreateRefund(
            long account,
            String key,
            long payee,
            long amount,
            TransferId original,
            long originalCapturedAmount,
            long originalFinishedAtMillis) {
        this(
                account,
                key,
                payee,
                amount,
                original,
                originalCapturedAmount,
                originalFinishedAtMillis,
                Response.RefundTotal.UNREAD,
                null,
                CreateTransfer.DEFAULT_TIMEOUT_MILLIS);
    }

    @Override
    public boolean isRetryOf(Response.Transfer stored) {
        return original.equals(stored.refundOf())
                && amount == stored.amount()
                && timeoutMillis == stored.getTimeoutMillis()
                && Objects.equals(reasonCode, stored.attributes().refundReasonCode());
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeVarLong(account);
        KeyCodec.writeKey(key, writer);
        writer.writeVarLong(payee);
        writer.writeVarLong(amount);
        original.writeTo(writer);
        writer.writeVarLong(originalCapturedAmount);
        writer.writeVarLong(originalFinishedAtMillis);
        storedTotal.writeFields(writer);
        writer.writeNullableString(reasonCode);
        writer.writeVarLong(timeoutMillis);
    }

    private static CreateRefund readFields(ByteReader reader) {
        return new CreateRefund(
                reader.readVarLong(),
                KeyCodec.readKey(reader),
                reader.readVarLong(),
                reader.readVarLong(),
                TransferId.readFrom(reader),
                reader.readVarLong(),
                reader.readVarLong(),
                Response.RefundTotal.readFields(reader),
                reader.readNullableString(),
                reader.readVarLong());
    }
}
