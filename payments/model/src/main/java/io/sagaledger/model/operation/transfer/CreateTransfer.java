package io.sagaledger.model.operation.transfer;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.KeyCodec;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.api.ApiRoute;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.RequestFields;
import io.sagaledger.model.api.ResultShape;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Starts a saga that debits {@code account}.
 *
 * @param hold whether the saga stops before the credit until it is decided
 * @param waitForOutcome false to answer after the first commit; not compared on a retry
 */
public record CreateTransfer(
        long account,
        String key,
        long payee,
        long amount,
        long timeoutMillis,
        @Nullable String reference,
        boolean hold,
        boolean waitForOutcome)
        implements Request.Payment {
    public static final OperationSpec<CreateTransfer> SPEC = new OperationSpec<>(
            1,
            FeatureLevel.LEVEL_1,
            CreateTransfer.class,
            Authorization.ACCOUNT_OWNER,
            WorkClass.NEW_WRITE,
            ShardKey.ACCOUNT,
            Idempotency.KEYED,
            CreateTransfer::readFields,
            List.of(
                    new ApiRoute(
                            "create_transfer",
                            "POST /v1/transfers",
                            Field.toMask(Field.KEY, Field.WAIT),
                            Field.toMask(Field.PAYER, Field.PAYEE, Field.AMOUNT, Field.TIMEOUT_MS, Field.REFERENCE),
                            ResultShape.NEW_TRANSFER,
                            ApiRoute.submitParsed(fields -> parseFields(fields, false))),
                    new ApiRoute(
                            "create_hold",
                            "POST /v1/holds",
                            Field.toMask(Field.KEY, Field.WAIT),
                            Field.toMask(Field.PAYER, Field.PAYEE, Field.AMOUNT, Field.TIMEOUT_MS, Field.REFERENCE),
                            ResultShape.NEW_TRANSFER,
                            ApiRoute.submitParsed(fields -> parseFields(fields, true)))));
    public static final long DEFAULT_TIMEOUT_MILLIS = 10_000;

    private static final long MAX_TIMEOUT_MILLIS = 25_000;
    private static final long MAX_HOLD_TIMEOUT_MILLIS = TimeUnit.DAYS.toMillis(90);
    private static final int MAX_REFERENCE_LENGTH = 255;

    private static CreateTransfer parseFields(RequestFields fields, boolean hold) {
        long payer = fields.getPositiveInteger(Field.PAYER);
        long payee = fields.getPositiveInteger(Field.PAYEE);
        if (payer == payee) {
            throw fields.createInvalidField(Field.PAYEE, "must differ from payer");
        }
        long amount = fields.getPositiveInteger(Field.AMOUNT);
        long timeoutMillis = hold
                ? fields.getInteger(Field.TIMEOUT_MS, 1, MAX_HOLD_TIMEOUT_MILLIS)
                : fields.getIntegerOrDefault(Field.TIMEOUT_MS, 1, MAX_TIMEOUT_MILLIS, DEFAULT_TIMEOUT_MILLIS);
        String reference =
                fields.hasValue(Field.REFERENCE) ? fields.getText(Field.REFERENCE, 0, MAX_REFERENCE_LENGTH) : null;
        boolean waitForOutcome = !fields.isAlternativeSelected(Field.WAIT, "terminal", "accepted");
        return new CreateTransfer(
                payer, fields.getKeySpelling(), payee, amount, timeoutMillis, reference, hold, waitForOutcome);
    }

    @Override
    public boolean isRetryOf(Response.Transfer original) {
        return original.kind() == (hold ? TransferKind.HOLD : TransferKind.TRANSFER)
                && payee == original.payee()
                && amount == original.amount()
                && timeoutMillis
                        == original.deadlineMillis()
                                - original.steps().getFirst().timeMillis()
                && Objects.equals(reference, original.reference());
    }

    @Override
    public boolean isAnsweredIn(TransferState state) {
        return !waitForOutcome || state.isTerminal() || state == TransferState.HELD;
    }

    @Override
    public Field getAccountField() {
        return Field.PAYER;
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
        writer.writeVarLong(timeoutMillis);
        writer.writeNullableString(reference);
        writer.writeBoolean(hold);
        writer.writeBoolean(waitForOutcome);
    }

    private static CreateTransfer readFields(ByteReader reader) {
        return new CreateTransfer(
                reader.readVarLong(),
                KeyCodec.readKey(reader),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readNullableString(),
                reader.readBoolean(),
                reader.readBoolean());
    }
}
