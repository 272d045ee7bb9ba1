package io.sagaledger.model.operation.transfer;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.Row;
import io.sagaledger.codec.RowLayout;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.TransferWeights;
import io.sagaledger.model.api.ApiRoute;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.FieldParsers;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.RequestFields;
import io.sagaledger.model.api.ResultShape;
import io.sagaledger.model.api.RowDecoder;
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
 * @param currency what the sender states to be the currency of {@code account}
 * @param payeeHint the gateway's result of {@link FindPayee}; not compared on a retry
 */
public record CreateTransfer(
        long account,
        PackedKey packedKey,
        long payee,
        long amount,
        long timeoutMillis,
        @Nullable String reference,
        boolean hold,
        boolean waitForOutcome,
        @Nullable String currency,
        TransferAttributes attributes,
        Response.PayeeHint payeeHint)
        implements Request.Payment {
    private static final RowLayout LAYOUT = new RowLayout();
    private static final int ACCOUNT = LAYOUT.addColumn();
    private static final int KEY_HIGH_BITS = LAYOUT.addFixedWidthColumn();
    private static final int KEY_LOW_BITS = LAYOUT.addFixedWidthColumn();
    private static final int PAYEE = LAYOUT.addColumn();
    private static final int AMOUNT = LAYOUT.addColumn();
    private static final int TIMEOUT_MILLIS = LAYOUT.addColumn();
    private static final int FLAGS = LAYOUT.addColumn();

    private static final int HOLD_FLAG = 1;
    private static final int WAIT_FLAG = 2;

    /** These announce fields after the row. */
    private static final int KEY_TEXT_FLAG = 4;

    private static final int REFERENCE_FLAG = 8;
    private static final int CURRENCY_FLAG = 16;
    private static final int ATTRIBUTES_FLAG = 32;
    private static final int PAYEE_HINT_FLAG = 64;

    private static final long BODY_MASK = Field.toMask(
            Field.PAYER, Field.PAYEE, Field.AMOUNT, Field.CURRENCY, Field.TIMEOUT_MS, Field.REFERENCE, Field.METADATA);

    public static final OperationSpec<CreateTransfer> SPEC = new OperationSpec<>(
            100,
            FeatureLevel.LEVEL_3,
            CreateTransfer.class,
            Authorization.ACCOUNT_OWNER,
            WorkClass.NEW_WRITE,
            ShardKey.ACCOUNT,
            Idempotency.KEYED,
            new RowDecoder<>(LAYOUT, CreateTransfer::readFields),
            List.of(
                    new ApiRoute(
                            "create_transfer",
                            "POST /v1/transfers",
                            Field.toMask(Field.KEY, Field.WAIT),
                            BODY_MASK,
                            ResultShape.NEW_TRANSFER,
                            ApiRoute.submitParsed(fields -> parseFields(fields, false))),
                    new ApiRoute(
                            "create_hold",
                            "POST /v1/holds",
                            Field.toMask(Field.KEY, Field.WAIT),
                            BODY_MASK | Field.VOIDABLE.getBit(),
                            ResultShape.NEW_TRANSFER,
                            ApiRoute.submitParsed(fields -> parseFields(fields, true)))));
    public static final long DEFAULT_TIMEOUT_MILLIS = 10_000;

    public static final long MAX_TIMEOUT_MILLIS = 25_000;
    private static final long MAX_HOLD_TIMEOUT_MILLIS = TimeUnit.DAYS.toMillis(90);
    public static final int MAX_REFERENCE_LENGTH = 255;

    public CreateTransfer(
            long account,
            String key,
            long payee,
            long amount,
            long timeoutMillis,
            @Nullable String reference,
            boolean hold,
            boolean waitForOutcome) {
        this(account, PackedKey.of(key), payee, amount, timeoutMillis, reference, hold, waitForOutcome);
    }

    public CreateTransfer(
            long account,
            PackedKey packedKey,
            long payee,
            long amount,
            long timeoutMillis,
            @Nullable String reference,
            boolean hold,
            boolean waitForOutcome) {
        this(
                account,
                packedKey,
                payee,
                amount,
                timeoutMillis,
                reference,
                hold,
                waitForOutcome,
                null,
                TransferAttributes.NONE,
                Response.PayeeHint.NONE);
    }

    public CreateTransfer withOptions(@Nullable String newCurrency, TransferAttributes newAttributes) {
        return new CreateTransfer(
                account,
                packedKey,
                payee,
                amount,
                timeoutMillis,
                reference,
                hold,
                waitForOutcome,
                newCurrency,
                newAttributes,
                payeeHint);
    }

    public CreateTransfer withPayeeHint(Response.PayeeHint hint) {
        return new CreateTransfer(
                account,
                packedKey,
                payee,
                amount,
                timeoutMillis,
                reference,
                hold,
                waitForOutcome,
                currency,
                attributes,
                hint);
    }

    @Override
    public String key() {
        return packedKey.toString();
    }

    private static CreateTransfer parseFields(RequestFields fields, boolean hold) {
        long payer = fields.getPositiveInteger(Field.PAYER);
        long payee = parsePayee(fields, payer);
        long amount = fields.getPositiveInteger(Field.AMOUNT);
        long timeoutMillis =
                hold ? fields.getInteger(Field.TIMEOUT_MS, 1, MAX_HOLD_TIMEOUT_MILLIS) : parseTimeoutMillis(fields);
        String reference = parseReference(fields);
        boolean waitForOutcome = parseWaitForOutcome(fields);
        return new CreateTransfer(
                payer,
                PackedKey.of(fields.getKeySpelling()),
                payee,
                amount,
                timeoutMillis,
                reference,
                hold,
                waitForOutcome,
                fields.hasValue(Field.CURRENCY) ? FieldParsers.parseCurrency(fields) : null,
                TransferAttributes.of(fields.getMetadata(), fields.getBooleanOrDefault(Field.VOIDABLE, false)),
                Response.PayeeHint.NONE);
    }

    public static long parsePayee(RequestFields fields, long payer) {
        long payee = fields.getPositiveInteger(Field.PAYEE);
        if (payer == payee) {
            throw fields.createInvalidField(Field.PAYEE, "must differ from payer");
        }
        return payee;
    }

    public static long parseTimeoutMillis(RequestFields fields) {
        return fields.getIntegerOrDefault(Field.TIMEOUT_MS, 1, MAX_TIMEOUT_MILLIS, DEFAULT_TIMEOUT_MILLIS);
    }

    public static @Nullable String parseReference(RequestFields fields) {
        return fields.hasValue(Field.REFERENCE) ? fields.getText(Field.REFERENCE, 0, MAX_REFERENCE_LENGTH) : null;
    }

    public static boolean parseWaitForOutcome(RequestFields fields) {
        return !fields.isAlternativeSelected(Field.WAIT, "terminal", "accepted");
    }

    @Override
    public boolean isRetryOf(Response.Transfer original) {
        return original.kind() == (hold ? TransferKind.HOLD : TransferKind.TRANSFER)
                && original.attributes().group() == null
                && payee == original.payee()
                && amount == original.amount()
                && timeoutMillis == original.getTimeoutMillis()
                && Objects.equals(reference, original.reference())
                && (currency == null || currency.equals(original.currency()))
                && attributes.metadata().equals(original.metadata())
                && attributes.voidable() == original.attributes().voidable();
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
        String keyText = packedKey.text();
        Row row = LAYOUT.createRow();
        row.set(ACCOUNT, account);
        row.set(KEY_HIGH_BITS, packedKey.highBits());
        row.set(KEY_LOW_BITS, packedKey.lowBits());
        row.set(PAYEE, payee);
        row.set(AMOUNT, amount);
        row.set(TIMEOUT_MILLIS, timeoutMillis);
        row.set(
                FLAGS,
                (hold ? HOLD_FLAG : 0)
                        | (waitForOutcome ? WAIT_FLAG : 0)
                        | (keyText == null ? 0 : KEY_TEXT_FLAG)
                        | (reference == null ? 0 : REFERENCE_FLAG)
                        | (currency == null ? 0 : CURRENCY_FLAG)
                        | (attributes.isEmpty() ? 0 : ATTRIBUTES_FLAG)
                        | (payeeHint.isPresent() ? PAYEE_HINT_FLAG : 0));
        LAYOUT.writeRow(row, writer);
        if (keyText != null) {
            writer.writeString(keyText);
        }
        if (reference != null) {
            writer.writeString(reference);
        }
        if (currency != null) {
            writer.writeString(currency);
        }
        if (!attributes.isEmpty()) {
            attributes.writeTo(writer);
        }
        if (payeeHint.isPresent()) {
            payeeHint.writeFields(writer);
        }
    }

    private static CreateTransfer readFields(Row row, ByteReader tail) {
        int flags = row.getInt(FLAGS);
        return new CreateTransfer(
                row.get(ACCOUNT),
                new PackedKey(
                        row.get(KEY_HIGH_BITS),
                        row.get(KEY_LOW_BITS),
                        (flags & KEY_TEXT_FLAG) == 0 ? null : tail.readString()),
                row.get(PAYEE),
                row.get(AMOUNT),
                row.get(TIMEOUT_MILLIS),
                (flags & REFERENCE_FLAG) == 0 ? null : tail.readString(),
                (flags & HOLD_FLAG) != 0,
                (flags & WAIT_FLAG) != 0,
                (flags & CURRENCY_FLAG) == 0 ? null : tail.readString(),
                (flags & ATTRIBUTES_FLAG) == 0 ? TransferAttributes.NONE : TransferAttributes.readFrom(tail),
                (flags & PAYEE_HINT_FLAG) == 0 ? Response.PayeeHint.NONE : Response.PayeeHint.readFields(tail));
    }

    @Override
    public int getWeight() {
        return TransferWeights.computeWeight(packedKey.text(), reference, attributes.metadata());
    }

    @Override
    public boolean reportsDuration() {
        return !hold;
    }
}
