package io.sagaledger.model.operation.transfer;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.KeyCodec;
import io.sagaledger.model.Metadata;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferKind;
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
        long timeoutMillis,
        @Nullable String reference,
        TransferAttributes attributes)
        implements ReturnRequest {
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
                    FieldSet.of(Field.AMOUNT, Field.REASON_CODE, Field.TIMEOUT_MS, Field.REFERENCE, Field.METADATA),
                    ResultShape.STORED_OBJECT,
                    (fields, call) -> new RefundCall(fields, call).startCall())));

    /** Creates a refund that feature level 3 can express. */
    public CreateRefund(
            long account,
            String key,
            long payee,
            long amount,
            TransferId original,
            long originalCapturedAmount,
            long originalFinishedAtMillis,
            Response.RefundTotal storedTotal,
            @Nullable String reasonCode,
            long timeoutMillis) {
        this(
                account,
                key,
                payee,
                amount,
                original,
                originalCapturedAmount,
                originalFinishedAtMillis,
                storedTotal,
                timeoutMillis,
                null,
                TransferAttributes.ofRefund(Metadata.EMPTY, reasonCode));
    }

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
        return hasTermsOf(stored, TransferKind.REFUND) && amount == stored.amount();
    }

    public CreateRefund withDetails(@Nullable String newReference, TransferAttributes newAttributes) {
        return new CreateRefund(
                account,
                key,
                payee,
                amount,
                original,
                originalCapturedAmount,
                originalFinishedAtMillis,
                storedTotal,
                timeoutMillis,
                newReference,
                newAttributes);
    }

    private boolean hasLevel5Fields() {
        return reference != null || !attributes.equals(TransferAttributes.ofRefund(Metadata.EMPTY, reasonCode()));
    }

    @Override
    public int getMinFeatureLevel() {
        return hasLevel5Fields() ? FeatureLevel.LEVEL_5 : SPEC.minFeatureLevel();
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
        writer.writeNullableString(reasonCode());
        writer.writeVarLong(timeoutMillis);
        if (hasLevel5Fields()) {
            writer.writeNullableString(reference);
            attributes.writeTo(writer);
        }
    }

    private static CreateRefund readFields(ByteReader reader) {
        var refund = new CreateRefund(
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
        return reader.hasRemaining()
                ? refund.withDetails(reader.readNullableString(), TransferAttributes.readFrom(reader))
                : refund;
    }
}
