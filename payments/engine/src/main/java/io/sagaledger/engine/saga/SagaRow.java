package io.sagaledger.engine.saga;

import io.sagaledger.codec.ChunkReader;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.codec.SnapshotPart;
import io.sagaledger.engine.state.Stamp;
import io.sagaledger.engine.step.SagaDefinitions;
import io.sagaledger.ledger.table.Row;
import io.sagaledger.ledger.table.SlotTable;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The layout of an in-flight saga in a table row. */
public final class SagaRow {
    /** In a free row, the link of the free list. */
    public static final int SEQUENCE = 0;

    public static final int CURRENCY_INDEX = 8;
    public static final int DETAILS_HANDLE = 9;
    public static final int NEXT_WITH_KEY_HASH = 10;
    public static final int PREVIOUS_ACTIVE = 11;
    public static final int NEXT_ACTIVE = 12;

    static final int KEY_HASH = 1;
    static final int PAYER = 2;
    static final int PAYEE = 3;
    private static final int AMOUNT = 4;
    private static final int FEE = 5;
    private static final int DEADLINE = 6;

    /** The payer's participant in the high half, and the payee's in the low half. */
    private static final int PARTICIPANTS = 7;

    /** From the low bits: definition code (0 in a free row), step index, approval requested, the fee's basis points, pending replies. */
    private static final int PROGRESS = 13;

    private static final int FIXED_FEE = 14;
    private static final int CAPTURED_AMOUNT = 15;

    /**
     * The stamp of the saga's start, then that of each step that can wait. A local step has the stamp before it. A stamp takes two
     * columns: the packed owner plus 1, or 0 if the step was skipped, and the time.
     */
    private static final int FIRST_STAMP = 16;

    private static final int COLUMNS_PER_STAMP = 2;
    static final int COLUMN_COUNT = FIRST_STAMP
            + COLUMNS_PER_STAMP
                    * (1
                            + SagaDefinitions.ALL.stream()
                                    .mapToInt(SagaDefinition::countWaitsBeforePivot)
                                    .max()
                                    .orElse(0));

    private static final int BYTE_MASK = 0xFF;
    private static final int STEP_INDEX_SHIFT = 8;
    private static final int APPROVAL_REQUESTED = 1 << 16;
    private static final int BASIS_POINTS_SHIFT = 17;

    private SagaRow() {}

    static boolean isFree(Row row) {
        return row.get(PROGRESS) == 0;
    }

    static SagaDefinition getDefinition(Row row) {
        return SagaDefinitions.CODES.get(row.getInt(PROGRESS) & BYTE_MASK);
    }

    static int getStepIndex(Row row) {
        return (row.getInt(PROGRESS) >>> STEP_INDEX_SHIFT) & BYTE_MASK;
    }

    static StepDefinition getStep(Row row) {
        return getDefinition(row).getStep(getStepIndex(row));
    }

    static TransferState getState(Row row) {
        TransferState state = getStep(row).waitingState();
        if (state == null) {
            throw new IllegalArgumentException(
                    "a saga row waits for the local step=" + getStep(row).name());
        }
        return state;
    }

    static boolean canExpire(Row row) {
        return getDefinition(row).isBeforePivot(getStepIndex(row));
    }

    static TransferId getId(Row row, int shard) {
        return new TransferId(shard, row.get(SEQUENCE), row.get(KEY_HASH));
    }

    static int getPayerParticipantId(Row row) {
        return (int) (row.get(PARTICIPANTS) >> Integer.SIZE);
    }

    static int getPayeeParticipantId(Row row) {
        return row.getInt(PARTICIPANTS);
    }

    /** Returns what the saga holds of its payer's money. */
    static long getHeldAmount(Row row) {
        return row.get(PAYER) == 0 ? 0 : row.get(AMOUNT) + row.get(FEE);
    }

    /** Returns the stamp since which an active saga has not been waiting for a decision. */
    static Stamp getActivation(Row row) {
        SagaDefinition definition = getDefinition(row);
        int activationColumn = FIRST_STAMP;
        for (int index = 0, column = FIRST_STAMP; index < getStepIndex(row); index++) {
            StepKind kind = definition.getStep(index).kind();
            column += kind == StepKind.LOCAL ? 0 : COLUMNS_PER_STAMP;
            activationColumn = kind == StepKind.AWAIT_DECISION ? column : activationColumn;
        }
        return Objects.requireNonNull(readStamp(row, activationColumn));
    }

    /** Writes the fields of {@code saga}, except for its currency and details. */
    public static void writeSaga(Saga saga, Row row) {
        row.set(SEQUENCE, saga.id.sequence());
        row.set(KEY_HASH, saga.id.keyHash());
        row.set(PAYER, saga.payer);
        row.set(PAYEE, saga.payee);
        row.set(AMOUNT, saga.amount);
        row.set(FEE, saga.fee);
        row.set(DEADLINE, saga.deadlineMillis);
        row.set(
                PARTICIPANTS,
                ((long) saga.payerParticipantId << Integer.SIZE) | Integer.toUnsignedLong(saga.payeeParticipantId));
        row.set(
                PROGRESS,
                saga.definition.getCode()
                        | (saga.stepIndex << STEP_INDEX_SHIFT)
                        | (saga.approvalRequested ? APPROVAL_REQUESTED : 0)
                        | (saga.feeSchedule.basisPoints() << BASIS_POINTS_SHIFT)
                        | ((long) saga.pendingReplyCount << Integer.SIZE));
        row.set(FIXED_FEE, saga.feeSchedule.fixed());
        row.set(CAPTURED_AMOUNT, saga.capturedAmount);
        writeStamp(row, FIRST_STAMP, saga.getFirstStep());
        for (int index = 0, column = FIRST_STAMP; index < saga.stepIndex; index++) {
            StepDefinition step = saga.definition.getStep(index);
            if (step.kind() != StepKind.LOCAL) {
                column += COLUMNS_PER_STAMP;
                writeStamp(row, column, saga.findStep(step.name()));
            }
        }
    }

    static Saga readSaga(Row row, int shard, String currency, byte[] details) {
        Saga saga = new Saga(getId(row, shard), getDefinition(row), currency, row.get(AMOUNT), details);
        saga.stepIndex = getStepIndex(row);
        saga.state = getState(row);
        saga.payer = row.get(PAYER);
        saga.payee = row.get(PAYEE);
        saga.fee = row.get(FEE);
        saga.deadlineMillis = row.get(DEADLINE);
        saga.payerParticipantId = getPayerParticipantId(row);
        saga.payeeParticipantId = getPayeeParticipantId(row);
        saga.approvalRequested = (row.getInt(PROGRESS) & APPROVAL_REQUESTED) != 0;
        saga.feeSchedule = new Settings.FeeSchedule(row.get(FIXED_FEE), row.getInt(PROGRESS) >>> BASIS_POINTS_SHIFT);
        saga.pendingReplyCount = (int) (row.get(PROGRESS) >>> Integer.SIZE);
        saga.capturedAmount = row.get(CAPTURED_AMOUNT);
        readSteps(row, saga);
        return saga;
    }

    private static void readSteps(Row row, Saga saga) {
        Stamp latest = readStamp(row, FIRST_STAMP);
        for (int index = 0, column = FIRST_STAMP; index < saga.stepIndex; index++) {
            StepDefinition step = saga.definition.getStep(index);
            Stamp stamp = latest;
            if (step.kind() != StepKind.LOCAL) {
                column += COLUMNS_PER_STAMP;
                stamp = readStamp(row, column);
                latest = stamp == null ? latest : stamp;
            }
            saga.setStep(step.name(), stamp);
        }
    }

    private static void writeStamp(Row row, int column, @Nullable Stamp stamp) {
        row.set(column, stamp == null ? 0 : stamp.packOwner() + 1);
        row.set(column + 1, stamp == null ? 0 : stamp.timeMillis());
    }

    private static @Nullable Stamp readStamp(Row row, int column) {
        return row.get(column) == 0 ? null : Stamp.fromPackedOwner(row.get(column) - 1, row.get(column + 1));
    }

    /** Captures {@code rows} after their width, which grows when a later version adds a definition with more steps. */
    static SnapshotPart takeSnapshot(SlotTable rows) {
        return SnapshotPart.concatenateParts(
                SnapshotPart.encodeItem(writer -> writer.writeVarLong(COLUMN_COUNT)), rows.takeSnapshot());
    }

    public static void restoreRows(ChunkReader chunks, SlotTable rows) {
        int storedColumnCount = chunks.beginItem().readVarInt();
        if (storedColumnCount > Long.SIZE) {
            throw new MalformedDataException(
                    "saga rows have columnCount=%d, expected at most 64".formatted(storedColumnCount));
        }
        // A newer node's further columns are unused until a level that this node lacks is active.
        rows.restore(chunks, storedColumnCount, (row, values) -> row.copyFrom(Arrays.copyOf(values, COLUMN_COUNT)));
    }
}
