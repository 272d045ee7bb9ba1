package io.sagaledger.model;

import io.sagaledger.codec.RowLayout;
import io.sagaledger.replica.machine.ResponseRow;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A view of a {@link ResponseRow} that holds a transfer. The {@link StepStamps stamps} of its steps follow these columns. The tail has the
 * encoded {@link SagaDetails}, unless they are only a key that is a UUID.
 */
public final class TransferResponseRow implements TransferView {
    public static final int TYPE_CODE = 1;

    private static final RowLayout LAYOUT = new RowLayout();
    private static final int ID_SHARD = LAYOUT.addColumn();
    private static final int ID_SEQUENCE = LAYOUT.addColumn();
    private static final int ID_KEY_HASH = LAYOUT.addColumn();
    private static final int KIND = LAYOUT.addColumn();
    private static final int KEY_HIGH_BITS = LAYOUT.addColumn();
    private static final int KEY_LOW_BITS = LAYOUT.addColumn();
    private static final int PAYER = LAYOUT.addColumn();
    private static final int PAYEE = LAYOUT.addColumn();

    /** These two exceed the id by 1, so that none is negative. */
    private static final int PAYER_PARTICIPANT = LAYOUT.addColumn();

    private static final int PAYEE_PARTICIPANT = LAYOUT.addColumn();
    private static final int CURRENCY = LAYOUT.addColumn();
    private static final int AMOUNT = LAYOUT.addColumn();
    private static final int FEE = LAYOUT.addColumn();
    private static final int CAPTURED_AMOUNT = LAYOUT.addColumn();
    private static final int STATE = LAYOUT.addColumn();

    /** The code plus 1, or 0. */
    private static final int REASON = LAYOUT.addColumn();

    private static final int CREDIT_APPROVAL_REQUESTED = LAYOUT.addColumn();
    private static final int DEADLINE_MILLIS = LAYOUT.addColumn();
    private static final int WINDOW = LAYOUT.addColumn();
    private static final int STAMP_NUMBERS = LAYOUT.addColumn();
    private static final int FIRST_STAMP = LAYOUT.getColumnCount();

    private final ResponseRow row;
    private @Nullable SagaDetails details;

    /** The view is valid until {@code row} changes. */
    public TransferResponseRow(ResponseRow row) {
        this.row = row;
    }

    /** Starts a transfer in {@code row}, with the {@code stampCount} stamps from {@code stamps[offset]}. The caller then calls all other setters. */
    public static void startRow(ResponseRow row, long stampNumbers, long[] stamps, int offset, int stampCount) {
        row.startRecord(TYPE_CODE, FIRST_STAMP + StepStamps.COLUMNS_PER_STAMP * stampCount);
        row.set(STAMP_NUMBERS, stampNumbers);
        for (int index = 0; index < StepStamps.COLUMNS_PER_STAMP * stampCount; index++) {
            row.set(FIRST_STAMP + index, stamps[offset + index]);
        }
    }

    public static void setIdentity(ResponseRow row, int shard, long sequence, long keyHash, TransferKind kind) {
        row.set(ID_SHARD, shard);
        row.set(ID_SEQUENCE, sequence);
        row.set(ID_KEY_HASH, keyHash);
        row.set(KIND, kind.getCode());
    }

    /** {@code encodedDetails} is null if the details are only the UUID of these bits. */
    public static void setDetails(
            ResponseRow row, long keyHighBits, long keyLowBits, byte @Nullable [] encodedDetails) {
        row.set(KEY_HIGH_BITS, keyHighBits);
        row.set(KEY_LOW_BITS, keyLowBits);
        if (encodedDetails != null) {
            row.setTail(encodedDetails);
        }
    }

    public static void setParties(
            ResponseRow row, long payer, long payee, int payerParticipantId, int payeeParticipantId) {
        row.set(PAYER, payer);
        row.set(PAYEE, payee);
        row.set(PAYER_PARTICIPANT, payerParticipantId + 1L);
        row.set(PAYEE_PARTICIPANT, payeeParticipantId + 1L);
    }

    public static void setAmounts(ResponseRow row, long currencyNumber, long amount, long fee, long capturedAmount) {
        row.set(CURRENCY, currencyNumber);
        row.set(AMOUNT, amount);
        row.set(FEE, fee);
        row.set(CAPTURED_AMOUNT, capturedAmount);
    }

    public static void setProgress(
            ResponseRow row,
            TransferState state,
            @Nullable Reason reason,
            boolean creditApprovalRequested,
            long deadlineMillis,
            int window) {
        row.set(WINDOW, window);
        row.set(STATE, state.getCode());
        row.set(REASON, reason == null ? 0 : reason.getCode() + 1);
        row.set(CREDIT_APPROVAL_REQUESTED, creditApprovalRequested ? 1 : 0);
        row.set(DEADLINE_MILLIS, deadlineMillis);
    }

    /** Reverses {@link #toResponse}. */
    public static void setTransfer(ResponseRow row, Response.Transfer transfer) {
        List<Step> steps = transfer.steps();
        long[] stamps = new long[StepStamps.COLUMNS_PER_STAMP * steps.size()];
        startRow(row, StepStamps.packSteps(steps, stamps), stamps, 0, steps.size());
        TransferId id = transfer.id();
        setIdentity(row, id.shard(), id.sequence(), id.keyHash(), transfer.kind());
        PackedKey key = transfer.packedKey();
        var details = new SagaDetails(key, transfer.reference(), transfer.refundOf(), transfer.attributes());
        setDetails(row, key.highBits(), key.lowBits(), details.fitsInRow() ? null : details.encode());
        setParties(
                row, transfer.payer(), transfer.payee(), transfer.payerParticipantId(), transfer.payeeParticipantId());
        setAmounts(
                row,
                CurrencyCodes.toNumber(transfer.currency()),
                transfer.amount(),
                transfer.fee(),
                transfer.capturedAmount());
        setProgress(
                row,
                transfer.state(),
                transfer.reason(),
                transfer.creditApprovalRequested(),
                transfer.deadlineMillis(),
                transfer.window());
    }

    public Response.Transfer toResponse() {
        return new Response.Transfer(
                id(),
                kind(),
                packedKey(),
                payer(),
                payee(),
                payerParticipantId(),
                payeeParticipantId(),
                amount(),
                fee(),
                currency(),
                state(),
                capturedAmount(),
                reason(),
                deadlineMillis(),
                reference(),
                refundOf(),
                steps(),
                attributes(),
                row.get(CREDIT_APPROVAL_REQUESTED) != 0,
                window());
    }

    private SagaDetails getTailDetails() {
        if (details == null) {
            details = SagaDetails.decode(row.getTail());
        }
        return details;
    }

    @Override
    public TransferId id() {
        return new TransferId(row.getInt(ID_SHARD), row.get(ID_SEQUENCE), row.get(ID_KEY_HASH));
    }

    @Override
    public TransferKind kind() {
        return TransferKind.CODES.get(row.getInt(KIND));
    }

    @Override
    public PackedKey packedKey() {
        return row.hasTail()
                ? getTailDetails().key()
                : new PackedKey(row.get(KEY_HIGH_BITS), row.get(KEY_LOW_BITS), null);
    }

    @Override
    public long payer() {
        return row.get(PAYER);
    }

    @Override
    public long payee() {
        return row.get(PAYEE);
    }

    @Override
    public int payerParticipantId() {
        return (int) (row.get(PAYER_PARTICIPANT) - 1);
    }

    @Override
    public int payeeParticipantId() {
        return (int) (row.get(PAYEE_PARTICIPANT) - 1);
    }

    @Override
    public long amount() {
        return row.get(AMOUNT);
    }

    @Override
    public long fee() {
        return row.get(FEE);
    }

    @Override
    public String currency() {
        return CurrencyCodes.toCode(row.get(CURRENCY));
    }

    @Override
    public TransferState state() {
        return TransferState.CODES.get(row.getInt(STATE));
    }

    @Override
    public long capturedAmount() {
        return row.get(CAPTURED_AMOUNT);
    }

    @Override
    public @Nullable Reason reason() {
        return row.get(REASON) == 0 ? null : Reason.CODES.get(row.getInt(REASON) - 1);
    }

    @Override
    public long deadlineMillis() {
        return row.get(DEADLINE_MILLIS);
    }

    @Override
    public @Nullable String reference() {
        return row.hasTail() ? getTailDetails().reference() : null;
    }

    @Override
    public @Nullable TransferId refundOf() {
        return row.hasTail() ? getTailDetails().refundOf() : null;
    }

    @Override
    public List<Step> steps() {
        return StepStamps.listSteps(row.get(STAMP_NUMBERS), row.getRow(), FIRST_STAMP);
    }

    @Override
    public TransferAttributes attributes() {
        return row.hasTail() ? getTailDetails().attributes() : TransferAttributes.NONE;
    }

    @Override
    public int window() {
        return row.getInt(WINDOW);
    }
}
