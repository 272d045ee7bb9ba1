package io.sagaledger.model.operation.transfer;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.KeyCodec;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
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
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Asks the participant of the original payee {@code account} to return a payment to {@code payee}. {@code key} is scoped to {@code original},
 * because {@code account} is another participant's.
 *
 * @param requesterId the participant of {@code payee}
 * @param originalCapturedAmount 0 if the original is deleted, so that only a retry succeeds
 */
public record CreateRecall(
        long account,
        String key,
        long payee,
        int requesterId,
        TransferId original,
        long originalCapturedAmount,
        long originalFinishedAtMillis,
        Response.RefundTotal storedTotal,
        long timeoutMillis,
        @Nullable String reference,
        TransferAttributes attributes)
        implements ReturnRequest {
    public static final long DEFAULT_TIMEOUT_MILLIS = TimeUnit.DAYS.toMillis(21);

    /** The longest 13 months, and the rest of their last day. */
    public static final int MAX_ORIGINAL_AGE_DAYS = 398;

    public static final OperationSpec<CreateRecall> SPEC = new OperationSpec<>(
            220,
            FeatureLevel.LEVEL_5,
            CreateRecall.class,
            Authorization.ANY_CALLER,
            WorkClass.NEW_WRITE,
            ShardKey.ACCOUNT,
            Idempotency.KEYED,
            CreateRecall::readFields,
            List.of(new ApiRoute(
                    "create_recall",
                    "POST /v1/transfers/{id}/recalls",
                    FieldSet.of(Field.ID, Field.KEY),
                    FieldSet.of(Field.REASON_CODE, Field.TIMEOUT_MS, Field.REFERENCE, Field.METADATA),
                    ResultShape.STORED_OBJECT,
                    (fields, call) -> new RecallCall(fields, call).startCall())));

    /** Returns a request that finds the recall of {@code original} with {@code key}, and opens none. {@code otherRecall} supplies the parties. */
    public static CreateRecall createRetry(
            Response.Transfer otherRecall,
            TransferId original,
            String key,
            long timeoutMillis,
            @Nullable String reference,
            TransferAttributes attributes) {
        return new CreateRecall(
                otherRecall.payer(),
                key,
                otherRecall.payee(),
                otherRecall.payeeParticipantId(),
                original,
                0,
                0,
                Response.RefundTotal.UNREAD,
                timeoutMillis,
                reference,
                attributes);
    }

    @Override
    public boolean isRetryOf(Response.Transfer stored) {
        return hasTermsOf(stored, TransferKind.RECALL);
    }

    @Override
    public int getAnsweredStateMask() {
        return TransferState.TERMINAL_MASK | TransferState.HELD.getBit();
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
        writer.writeVarLong(requesterId);
        original.writeTo(writer);
        writer.writeVarLong(originalCapturedAmount);
        writer.writeVarLong(originalFinishedAtMillis);
        storedTotal.writeFields(writer);
        writer.writeVarLong(timeoutMillis);
        writer.writeNullableString(reference);
        attributes.writeTo(writer);
    }

    private static CreateRecall readFields(ByteReader reader) {
        return new CreateRecall(
                reader.readVarLong(),
                KeyCodec.readKey(reader),
                reader.readVarLong(),
                reader.readVarInt(),
                TransferId.readFrom(reader),
                reader.readVarLong(),
                reader.readVarLong(),
                Response.RefundTotal.readFields(reader),
                reader.readVarLong(),
                reader.readNullableString(),
                TransferAttributes.readFrom(reader));
    }
}
