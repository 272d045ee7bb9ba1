package io.sagaledger.engine;

import io.sagaledger.ledger.table.Row;
import io.sagaledger.model.Settings;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The layout of an in-flight saga in a table row. */
final class SagaRow {
    static final int SEQUENCE = 0;
    static final int KEY_HASH = 1;
    static final int PAYER = 2;
    static final int PAYEE = 3;
    /** Positive, except in a free row. */
    static final int AMOUNT = 4;

    static final int FEE = 5;
    static final int DEADLINE = 6;
    static final int PAYER_PARTICIPANT = 7;
    static final int CURRENCY_INDEX = 8;
    static final int DETAILS_HANDLE = 9;
    static final int NEXT_WITH_KEY_HASH = 10;
    static final int PREVIOUS_ACTIVE = 11;
    static final int NEXT_ACTIVE = 12;
    /** From the low bits: state, kind, whether approval was requested, basis points of the fee. */
    private static final int FLAGS = 13;

    private static final int FIXED_FEE = 14;
    private static final int CAPTURED_AMOUNT = 15;
    /** A step takes two columns: the packed owner plus 1, or 0 if the step has not run, and the time. */
    private static final int HOLD_STEP = 16;

    private static final int APPROVE_STEP = 18;
    private static final int ACCEPT_STEP = 20;
    static final int COLUMN_COUNT = 22;

    private static final int ENUM_MASK = 0xF;
    private static final int KIND_SHIFT = 4;
    private static final int APPROVAL_REQUESTED = 1 << 8;
    private static final int BASIS_POINTS_SHIFT = 9;
    private static final TransferState[] STATES = TransferState.values();
    private static final TransferKind[] KINDS = TransferKind.values();

    private SagaRow() {}

    static TransferState getState(Row row) {
        return STATES[row.getInt(FLAGS) & ENUM_MASK];
    }

    static TransferId getId(Row row, int shard) {
        return new TransferId(shard, row.get(SEQUENCE), row.get(KEY_HASH));
    }

    /** Returns the step since which an approving or crediting saga has not been waiting for its payee's decision. */
    static Stamp getActivation(Row row) {
        Stamp accepted = readStep(row, ACCEPT_STEP);
        return accepted != null ? accepted : Objects.requireNonNull(readStep(row, HOLD_STEP));
    }

    /** Writes the fields of {@code saga}, except for its currency and details. */
    static void writeSaga(Saga saga, Row row) {
        row.set(SEQUENCE, saga.id.sequence());
        row.set(KEY_HASH, saga.id.keyHash());
        row.set(PAYER, saga.payer);
        row.set(PAYEE, saga.payee);
        row.set(AMOUNT, saga.amount);
        row.set(FEE, saga.fee);
        row.set(DEADLINE, saga.deadlineMillis);
        row.set(PAYER_PARTICIPANT, saga.payerParticipantId);
        row.set(
                FLAGS,
                saga.state.ordinal()
                        | (saga.kind.ordinal() << KIND_SHIFT)
                        | (saga.approvalRequested ? APPROVAL_REQUESTED : 0)
                        | (saga.feeSchedule.basisPoints() << BASIS_POINTS_SHIFT));
        row.set(FIXED_FEE, saga.feeSchedule.fixed());
        row.set(CAPTURED_AMOUNT, saga.capturedAmount);
        writeStep(row, HOLD_STEP, saga.findStep(Step.Name.HOLD));
        writeStep(row, APPROVE_STEP, saga.findStep(Step.Name.APPROVE));
        writeStep(row, ACCEPT_STEP, saga.findStep(Step.Name.ACCEPT));
    }

    static Saga readSaga(Row row, int shard, String currency, byte[] details) {
        int flags = row.getInt(FLAGS);
        Saga saga = new Saga(
                getId(row, shard), KINDS[(flags >>> KIND_SHIFT) & ENUM_MASK], currency, row.get(AMOUNT), details);
        saga.payer = row.get(PAYER);
        saga.payee = row.get(PAYEE);
        saga.fee = row.get(FEE);
        saga.deadlineMillis = row.get(DEADLINE);
        saga.payerParticipantId = row.getInt(PAYER_PARTICIPANT);
        saga.state = getState(row);
        saga.approvalRequested = (flags & APPROVAL_REQUESTED) != 0;
        saga.feeSchedule = new Settings.FeeSchedule(row.get(FIXED_FEE), flags >>> BASIS_POINTS_SHIFT);
        saga.capturedAmount = row.get(CAPTURED_AMOUNT);
        saga.setStep(Step.Name.HOLD, readStep(row, HOLD_STEP));
        saga.setStep(Step.Name.CHECK, saga.findStep(Step.Name.HOLD));
        saga.setStep(Step.Name.APPROVE, readStep(row, APPROVE_STEP));
        saga.setStep(Step.Name.ACCEPT, readStep(row, ACCEPT_STEP));
        return saga;
    }

    private static void writeStep(Row row, int column, @Nullable Stamp stamp) {
        if (stamp != null) {
            row.set(column, stamp.packOwner() + 1);
            row.set(column + 1, stamp.timeMillis());
        }
    }

    private static @Nullable Stamp readStep(Row row, int column) {
        return row.get(column) == 0 ? null : Stamp.fromPackedOwner(row.get(column) - 1, row.get(column + 1));
    }
}
