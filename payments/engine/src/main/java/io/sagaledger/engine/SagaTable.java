package io.sagaledger.engine;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ChunkReader;
import io.sagaledger.codec.SnapshotPart;
import io.sagaledger.ledger.DeepAudit;
import io.sagaledger.ledger.Ledger;
import io.sagaledger.ledger.table.BlobTable;
import io.sagaledger.ledger.table.DeadlineQueue;
import io.sagaledger.ledger.table.Row;
import io.sagaledger.ledger.table.SlotTable;
import io.sagaledger.ledger.table.TableSnapshot;
import io.sagaledger.model.Request;
import io.sagaledger.model.SagaStatistics;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The in-flight sagas of one shard in primitive tables, indexed by key hash, deadline and activation order. */
final class SagaTable {
    private final MachineContext context;
    private final Ledger ledger;
    private final SlotTable rows = new SlotTable(SagaRow.COLUMN_COUNT);
    private final BlobTable details = new BlobTable();
    private final SagaKeyIndex keyIndex = new SagaKeyIndex(rows);
    private final DeadlineQueue deadlines = new DeadlineQueue();
    private final ActiveSagaList activeSagas = new ActiveSagaList(rows);
    /** By state ordinal. The terminal states count every saga that ever reached them. */
    private long[] stateCounts = new long[TransferState.values().length];

    private long lastSequence;

    SagaTable(MachineContext context, Ledger ledger) {
        this.context = context;
        this.ledger = ledger;
    }

    TransferId allocateId(Request.KeyedWrite write) {
        return new TransferId(context.getShard(), ++lastSequence, context.hashKey(write.account(), write.key()));
    }

    Saga loadSaga(int slot) {
        Row row = rows.get(slot);
        Saga saga = SagaRow.readSaga(
                row,
                context.getShard(),
                ledger.getCurrencyCode(row.getInt(SagaRow.CURRENCY_INDEX)),
                details.get(row.getInt(SagaRow.DETAILS_HANDLE)));
        saga.slot = slot;
        return saga;
    }

    @Nullable
    Saga findById(TransferId id) {
        for (int slot = keyIndex.getFirstSlot(id.keyHash());
                slot != SlotTable.NO_SLOT;
                slot = keyIndex.getNextSlot(slot)) {
            if (SagaRow.getId(rows.get(slot), context.getShard()).equals(id)) {
                return loadSaga(slot);
            }
        }
        return null;
    }

    @Nullable
    Saga findByKey(long keyHash, long account, String key) {
        for (int slot = keyIndex.getFirstSlot(keyHash); slot != SlotTable.NO_SLOT; slot = keyIndex.getNextSlot(slot)) {
            Saga saga = loadSaga(slot);
            if (saga.hasKey(account, key)) {
                return saga;
            }
        }
        return null;
    }

    /** Returns the approving or held saga with the earliest deadline, if the log time has reached that. */
    @Nullable
    Saga findOverdue() {
        return deadlines.getFirstDeadline() <= context.getTimeMillis() ? loadSaga(deadlines.getFirstSlot()) : null;
    }

    /** Stores a new saga or the new state of a loaded one. A terminal saga leaves the table. */
    void storeSaga(Saga saga) {
        context.getStateHash().add(saga.id.sequence(), saga.deadlineMillis + saga.state.ordinal());
        stateCounts[saga.state.ordinal()]++;
        if (saga.slot != SlotTable.NO_SLOT) {
            updateRow(saga);
        } else if (!saga.state.isTerminal()) {
            insertRow(saga);
        }
    }

    int getFirstSlot(long keyHash) {
        return keyIndex.getFirstSlot(keyHash);
    }

    long prefetchKeys(LongArrayList keyHashes) {
        return keyIndex.prefetchChains(keyHashes);
    }

    /** Prefetches the rows in {@code slots}, and then what they point to. */
    long prefetchSagas(IntArrayList slots) {
        long sum = rows.prefetchRows(slots);
        LongArrayList keyHashes = new LongArrayList(slots.size());
        IntArrayList detailHandles = new IntArrayList(slots.size());
        IntArrayList adjacentSlots = new IntArrayList(2 * slots.size());
        IntArrayList expiringSlots = new IntArrayList();
        for (int index = 0; index < slots.size(); index++) {
            Row row = rows.get(slots.get(index));
            keyHashes.add(row.get(SagaRow.KEY_HASH));
            detailHandles.add(row.getInt(SagaRow.DETAILS_HANDLE));
            adjacentSlots.add(row.getInt(SagaRow.PREVIOUS_ACTIVE), row.getInt(SagaRow.NEXT_ACTIVE));
            if (canExpire(SagaRow.getState(row))) {
                expiringSlots.add(slots.get(index));
            }
        }
        return sum
                + details.prefetchBlobs(detailHandles)
                + rows.prefetchColumn(adjacentSlots, SagaRow.NEXT_ACTIVE)
                + deadlines.prefetchNodes(expiringSlots)
                + prefetchKeys(keyHashes);
    }

    void onNewEpoch() {
        activeSagas.markAllInherited();
    }

    long getNextDeadlineMillis() {
        return deadlines.getFirstDeadline();
    }

    long getInFlightCount() {
        return getCount(TransferState.APPROVING) + getCount(TransferState.HELD) + getCount(TransferState.CREDITING);
    }

    SagaStatistics getStatistics() {
        return new SagaStatistics(
                ledger.getAccountCount(),
                getInFlightCount(),
                getCount(TransferState.APPROVING),
                getCount(TransferState.HELD),
                activeSagas.getInheritedCount(),
                getCount(TransferState.COMPLETED),
                getCount(TransferState.COMPENSATED),
                context.getFencedDecisionCount(),
                activeSagas.getOldestActivationMillis(),
                getNextDeadlineMillis());
    }

    /** Returns a modifiable list with a task for each approving saga, in deadline order. */
    List<ApprovalTask> listApprovals() {
        List<ApprovalTask> tasks = new ArrayList<>((int) getCount(TransferState.APPROVING));
        activeSagas.forEachRow(row -> {
            if (SagaRow.getState(row) == TransferState.APPROVING) {
                tasks.add(new ApprovalTask(
                        false,
                        row.getInt(SagaRow.PAYER_PARTICIPANT),
                        SagaRow.getId(row, context.getShard()),
                        row.get(SagaRow.PAYER),
                        row.get(SagaRow.PAYEE),
                        row.get(SagaRow.AMOUNT),
                        row.get(SagaRow.DEADLINE)));
            }
        });
        // Activation order is nearly deadline order, so this takes about linear time.
        tasks.sort(Comparator.comparingLong(ApprovalTask::deadlineMillis));
        return tasks;
    }

    /** Captures the holds. The result adds them to {@code audit}, on any thread. */
    Runnable captureHolds(DeepAudit audit) {
        TableSnapshot snapshot = rows.takeSnapshot();
        return () -> snapshot.forEachRow(row -> {
            if (row.get(SagaRow.AMOUNT) != 0) {
                audit.addHold(row.getInt(SagaRow.CURRENCY_INDEX), row.get(SagaRow.AMOUNT) + row.get(SagaRow.FEE));
            }
        });
    }

    SnapshotPart takeSnapshot() {
        SnapshotPart counters = SnapshotPart.encodeItem(writer -> {
            writer.writeVarLong(lastSequence);
            writer.writeVarLongs(stateCounts);
            activeSagas.writeTo(writer);
        });
        return SnapshotPart.concatenateParts(
                counters,
                rows.takeSnapshot(),
                details.takeSnapshot(),
                keyIndex.takeSnapshot(),
                deadlines.takeSnapshot());
    }

    void restore(ChunkReader chunks) {
        ByteReader counters = chunks.beginItem();
        lastSequence = counters.readVarLong();
        stateCounts = counters.readVarLongs();
        activeSagas.restore(counters);
        rows.restore(chunks);
        details.restore(chunks);
        keyIndex.restore(chunks);
        deadlines.restore(chunks);
    }

    private void insertRow(Saga saga) {
        saga.slot = rows.allocateSlot();
        Row row = rows.get(saga.slot);
        SagaRow.writeSaga(saga, row);
        row.set(SagaRow.CURRENCY_INDEX, ledger.getCurrencyIndex(saga.currency));
        row.set(SagaRow.DETAILS_HANDLE, details.add(saga.details));
        keyIndex.add(saga.id.keyHash(), saga.slot);
        updateStateIndexes(saga, null);
    }

    private void updateRow(Saga saga) {
        Row row = rows.get(saga.slot);
        TransferState previousState = SagaRow.getState(row);
        stateCounts[previousState.ordinal()]--;
        updateStateIndexes(saga, previousState);
        if (saga.state.isTerminal()) {
            keyIndex.remove(saga.id.keyHash(), saga.slot);
            details.remove(row.getInt(SagaRow.DETAILS_HANDLE));
            rows.freeSlot(saga.slot);
        } else {
            SagaRow.writeSaga(saga, row);
        }
    }

    private void updateStateIndexes(Saga saga, @Nullable TransferState previousState) {
        if (canExpire(saga.state) && !canExpire(previousState)) {
            deadlines.add(saga.slot, saga.deadlineMillis);
        } else if (!canExpire(saga.state) && canExpire(previousState)) {
            deadlines.remove(saga.slot);
        }
        if (isActive(saga.state) && !isActive(previousState)) {
            activeSagas.add(saga.slot);
        } else if (!isActive(saga.state) && isActive(previousState)) {
            activeSagas.remove(saga.slot, context.getStamp().epoch());
        }
    }

    private long getCount(TransferState state) {
        return stateCounts[state.ordinal()];
    }

    private static boolean canExpire(@Nullable TransferState state) {
        return state == TransferState.APPROVING || state == TransferState.HELD;
    }

    private static boolean isActive(@Nullable TransferState state) {
        return state == TransferState.APPROVING || state == TransferState.CREDITING;
    }
}
