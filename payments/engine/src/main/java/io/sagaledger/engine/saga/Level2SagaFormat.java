package io.sagaledger.engine.saga;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ChunkReader;
import io.sagaledger.codec.CodeTable;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.engine.history.TransferRow;
import io.sagaledger.engine.message.Stamp;
import io.sagaledger.ledger.Ledger;
import io.sagaledger.ledger.table.RowMap;
import io.sagaledger.ledger.table.SlotTable;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.CurrencyCodes;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads the table of sagas in one snapshot of feature level 2. Level 1 differs only in its rows. */
public class Level2SagaFormat {
    protected static final int SEQUENCE = 0;
    protected static final int AMOUNT = 4;
    protected static final int PARTICIPANTS = 7;

    /** From the low bits: definition code (0 in a free row), step index, approval requested, the fee's basis points, pending replies. */
    protected static final int PROGRESS = 13;

    /** The stamp of the start, then that of each step that can wait: the packed owner plus 1, or 0 if it was skipped, and the time. */
    protected static final int FIRST_STAMP = 16;

    private static final int KEY_HASH = 1;
    private static final int PAYER = 2;
    private static final int PAYEE = 3;
    private static final int FEE = 5;
    private static final int DEADLINE = 6;
    private static final int CURRENCY_INDEX = 8;
    private static final int DETAILS_HANDLE = 9;
    private static final int NEXT_ACTIVE = 12;
    private static final int FIXED_FEE = 14;
    private static final int CAPTURED_AMOUNT = 15;
    private static final int COLUMN_COUNT = 24;
    private static final int BYTE_MASK = 0xFF;
    private static final int APPROVAL_REQUESTED = 1 << 16;
    private static final int BASIS_POINTS_SHIFT = 17;

    private final CodeTable<SagaDefinition> definitions;
    private int firstActiveSlot;
    private int activeCount;
    private int inheritedCount;

    public Level2SagaFormat(CodeTable<SagaDefinition> definitions) {
        this.definitions = definitions;
    }

    protected int readColumnCount(ChunkReader chunks) {
        int columnCount = chunks.beginItem().readVarInt();
        if (columnCount != COLUMN_COUNT) {
            throw new MalformedDataException(
                    "saga rows have columnCount=%d, expected %d".formatted(columnCount, COLUMN_COUNT));
        }
        return columnCount;
    }

    /** Returns the saga of a stored row, without its shard and details, or null if the row is free. */
    protected @Nullable Saga readSaga(long[] values, Ledger ledger) {
        int progress = (int) values[PROGRESS];
        if (progress == 0) {
            return null;
        }
        Saga saga = createSaga(
                values,
                ledger,
                definitions.get(progress & BYTE_MASK),
                (progress >>> Byte.SIZE) & BYTE_MASK,
                progress >>> BASIS_POINTS_SHIFT);
        saga.setPayerParticipantId((int) (values[PARTICIPANTS] >> Integer.SIZE));
        saga.setPayeeParticipantId((int) values[PARTICIPANTS]);
        if ((progress & APPROVAL_REQUESTED) != 0) {
            saga.markApprovalRequested(ApprovalRole.PAYER);
        }
        saga.setPendingReplyCount((int) (values[PROGRESS] >>> Integer.SIZE));
        return saga;
    }

    /** Returns a saga with the fields that levels 1 and 2 store alike. */
    protected final Saga createSaga(
            long[] values, Ledger ledger, SagaDefinition definition, int stepIndex, int basisPoints) {
        Saga saga = new Saga(definitions)
                .initialize(
                        new TransferId(0, values[SEQUENCE], values[KEY_HASH]),
                        definition,
                        CurrencyCodes.toNumber(ledger.getCurrencyCode((int) values[CURRENCY_INDEX])),
                        values[AMOUNT]);
        saga.setStepIndex(stepIndex);
        TransferState state = saga.getCurrentStep().waitingState();
        if (state == null) {
            throw new MalformedDataException(
                    "a saga of %s waits for the local stepIndex=%d".formatted(definition, stepIndex));
        }
        saga.setState(state);
        saga.setPayer(values[PAYER]);
        saga.setPayee(values[PAYEE]);
        saga.setFee(values[FEE]);
        saga.setDeadlineMillis(values[DEADLINE]);
        saga.setFeeSchedule(new Settings.FeeSchedule(values[FIXED_FEE], basisPoints));
        saga.setCapturedAmount(values[CAPTURED_AMOUNT]);
        readSteps(values, saga);
        return saga;
    }

    /** A local step has the latest stamp before it. */
    private static void readSteps(long[] values, Saga saga) {
        for (int index = 0, column = FIRST_STAMP, latest = FIRST_STAMP; index < saga.getStepIndex(); index++) {
            StepDefinition step = saga.getDefinition().getStep(index);
            boolean isLocal = step.kind() == StepKind.LOCAL;
            column += isLocal ? 0 : 2;
            if (isLocal || values[column] != 0) {
                latest = isLocal ? latest : column;
                saga.setStep(step.name(), Stamp.fromPackedOwner(values[latest] - 1, values[latest + 1]));
            }
        }
    }

    /** The list is linked through the rows. Its header has the first slot, the last slot, the size and the inherited count. */
    final void readActiveList(ByteReader reader) {
        firstActiveSlot = reader.readVarInt();
        var _ = reader.readVarInt();
        activeCount = reader.readVarInt();
        inheritedCount = reader.readVarInt();
    }

    /** Leaves the stored handle of the details in each row, and its link to the next active saga in place of its position. */
    final void restoreRows(ChunkReader chunks, SlotTable rows, Ledger ledger) {
        rows.restore(chunks, readColumnCount(chunks), (row, values) -> {
            TransferRow.SEQUENCE.set(row, values[SEQUENCE]);
            Saga saga = readSaga(values, ledger);
            if (saga != null) {
                row.copyFrom(saga.getValues(), SagaRow.COLUMN_COUNT);
                TransferRow.DETAILS_HANDLE.set(row, values[DETAILS_HANDLE]);
                TransferRow.ACTIVE_POSITION.set(row, values[NEXT_ACTIVE]);
            }
        });
    }

    final void skipKeyIndex(ChunkReader chunks) {
        new RowMap(2).restore(chunks);
    }

    final void restoreActiveList(SlotTable rows, ActiveSagaList list) {
        int[] slots = new int[Objects.checkIndex(activeCount, rows.getSlotLimit() + 1)];
        for (int index = 0, slot = firstActiveSlot; index < slots.length; index++) {
            slots[index] = Objects.checkIndex(slot, rows.getSlotLimit());
            slot = (int) TransferRow.ACTIVE_POSITION.get(rows.get(slot));
        }
        list.replaceSlots(slots, inheritedCount);
    }
}
