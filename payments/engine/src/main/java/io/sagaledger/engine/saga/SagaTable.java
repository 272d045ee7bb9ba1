package io.sagaledger.engine.saga;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ChunkReader;
import io.sagaledger.codec.SnapshotPart;
import io.sagaledger.engine.capacity.UsageCounter;
import io.sagaledger.engine.history.SagaDetails;
import io.sagaledger.engine.history.TransferRecord;
import io.sagaledger.engine.state.MachineContext;
import io.sagaledger.engine.state.RefundCounters;
import io.sagaledger.engine.state.SnapshotFormat;
import io.sagaledger.ledger.DeepAudit;
import io.sagaledger.ledger.Ledger;
import io.sagaledger.ledger.table.BlobTable;
import io.sagaledger.ledger.table.DeadlineQueue;
import io.sagaledger.ledger.table.Row;
import io.sagaledger.ledger.table.SlotTable;
import io.sagaledger.ledger.table.TableSnapshot;
import io.sagaledger.model.SagaStatistics;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The in-flight sagas of one shard in primitive tables, indexed by key hash, deadline and activation order. */
public final class SagaTable {
    /** A table shrinks once less than one part in this many is in use, which a steady load never causes. */
    private static final int SHRINK_DIVISOR = 4;

    private static final int MIN_SHRINK_SLOT_COUNT = 64;
    private static final long MIN_SHRINK_DETAIL_BYTES = 16 << 10;

    private final MachineContext context;
    private final Ledger ledger;
    private final RefundCounters refunds;
    private final SlotTable rows = new SlotTable(SagaRow.COLUMN_COUNT);
    private BlobTable details = new BlobTable();
    private final SagaKeyIndex keyIndex = new SagaKeyIndex(rows);
    private final DeadlineQueue deadlines = new DeadlineQueue();
    private final ActiveSagaList activeSagas = new ActiveSagaList(rows);
    private final PartyIndex holds = new PartyIndex(rows);

    /** The other sagas, while they are approving. A plain transfer is in neither index. */
    private final PartyIndex approvals = new PartyIndex(rows);

    /** By state code. The terminal states count every transfer that ever reached them. */
    private long[] stateCounts = new long[TransferState.values().length];

    private long lastSequence;

    /** By the payer's participant. */
    private final UsageCounter sagaCounts = new UsageCounter();

    private final UsageCounter detailBytes = new UsageCounter();

    /** Selects sagas by their current step and their payer, without loading them. */
    @FunctionalInterface
    public interface StepFilter {
        boolean matchesStep(StepDefinition step, long payer);
    }

    public SagaTable(MachineContext context, Ledger ledger, RefundCounters refunds) {
        this.refunds = refunds;
        this.context = context;
        this.ledger = ledger;
    }

    public TransferId allocateId(long account, String key) {
        return new TransferId(context.getShard(), ++lastSequence, context.hashKey(account, key));
    }

    public void skipSequencesThrough(long sequence) {
        lastSequence = Math.max(lastSequence, sequence);
    }

    public UsageCounter getSagaCounts() {
        return sagaCounts;
    }

    public UsageCounter getDetailBytes() {
        return detailBytes;
    }

    public int getAllocatedCount() {
        return rows.getAllocatedCount();
    }

    public long getAllocatedDetailBytes() {
        return details.getAllocatedBytes();
    }

    public long getLastSequence() {
        return lastSequence;
    }

    /** Returns a number above every slot in use. */
    public int getSlotLimit() {
        return rows.getSlotLimit();
    }

    public @Nullable Saga findBySlot(int slot) {
        return slot >= getSlotLimit() || SagaRow.isFree(rows.get(slot)) ? null : loadSaga(slot);
    }

    /** Visits the slots of the open holds that match {@code filter}; see {@link PartyIndex#scanSlots}. */
    public int scanHolds(int firstSlot, PartyFilter filter, long maxCost, IntPredicate visitor) {
        return holds.scanSlots(firstSlot, filter, maxCost, visitor);
    }

    /** Visits the approving sagas of {@code payer}. {@code action} may end its saga. */
    public void forEachApprovingSaga(long payer, Consumer<Saga> action) {
        for (PartyIndex index : List.of(approvals, holds)) {
            index.scanSlots(1, new PartyFilter(payer, PartyFilter.ANY, false), Long.MAX_VALUE, slot -> {
                if (SagaRow.getState(rows.get(slot)) == TransferState.APPROVING) {
                    action.accept(loadSaga(slot));
                }
                return true;
            });
        }
    }

    private @Nullable PartyIndex findPartyIndex(TransferKind kind, TransferState state) {
        if (kind == TransferKind.HOLD) {
            return state.isTerminal() ? null : holds;
        }
        return state == TransferState.APPROVING ? approvals : null;
    }

    private void indexParties(Saga saga) {
        PartyIndex index = findPartyIndex(saga.kind, saga.state);
        if (index != null) {
            index.add(saga.slot);
        }
    }

    public Saga loadSaga(int slot) {
        Row row = rows.get(slot);
        Saga saga = SagaRow.readSaga(
                row,
                context.getShard(),
                ledger.getCurrencyCode(row.getInt(SagaRow.CURRENCY_INDEX)),
                details.get(row.getInt(SagaRow.DETAILS_HANDLE)));
        saga.slot = slot;
        return saga;
    }

    public @Nullable Saga findById(TransferId id) {
        int slot = findSlot(id);
        return slot == SlotTable.NO_SLOT ? null : loadSaga(slot);
    }

    /** Returns the step for which a saga waits, or null if it is not in flight. */
    public @Nullable StepDefinition findCurrentStep(TransferId id) {
        int slot = findSlot(id);
        return slot == SlotTable.NO_SLOT ? null : SagaRow.getStep(rows.get(slot));
    }

    private int findSlot(TransferId id) {
        int slot = keyIndex.getFirstSlot(id.keyHash());
        while (slot != SlotTable.NO_SLOT
                && !SagaRow.getId(rows.get(slot), context.getShard()).equals(id)) {
            slot = keyIndex.getNextSlot(slot);
        }
        return slot;
    }

    /** Returns any saga whose key has {@code keyHash}. */
    public @Nullable Saga findByKeyHash(long keyHash) {
        int slot = keyIndex.getFirstSlot(keyHash);
        while (slot != SlotTable.NO_SLOT && rows.get(slot).get(SagaRow.KEY_HASH) != keyHash) {
            slot = keyIndex.getNextSlot(slot);
        }
        return slot == SlotTable.NO_SLOT ? null : loadSaga(slot);
    }

    public @Nullable Saga findByKey(long keyHash, long account, String key) {
        for (int slot = keyIndex.getFirstSlot(keyHash); slot != SlotTable.NO_SLOT; slot = keyIndex.getNextSlot(slot)) {
            Saga saga = loadSaga(slot);
            if (saga.hasKey(account, key)) {
                return saga;
            }
        }
        return null;
    }

    /** Returns the saga before its pivot with the earliest deadline, if the log time has reached that. */
    @Nullable
    Saga findOverdue() {
        return deadlines.getFirstDeadline() <= context.getTimeMillis() ? loadSaga(deadlines.getFirstSlot()) : null;
    }

    /** Visits, in activation order, the sagas that are not held and satisfy {@code filter}. {@code action} may end its saga. */
    public void forEachActiveSaga(StepFilter filter, Consumer<Saga> action) {
        activeSagas.forEachSlot(slot -> {
            Row row = rows.get(slot);
            if (filter.matchesStep(SagaRow.getStep(row), row.get(SagaRow.PAYER))) {
                action.accept(loadSaga(slot));
            }
        });
    }

    /** Stores a new saga or the new state of a loaded one. A terminal saga leaves the table. */
    public void storeSaga(Saga saga) {
        countTransfer(saga);
        if (saga.slot != SlotTable.NO_SLOT) {
            updateRow(saga);
        } else if (!saga.state.isTerminal()) {
            insertRow(saga);
        }
    }

    /** Counts the entry of {@code transfer} into its state. */
    public void countTransfer(TransferRecord transfer) {
        context.getStateHash().add(transfer.id.sequence(), transfer.deadlineMillis + transfer.state.getCode());
        stateCounts[transfer.state.getCode()]++;
    }

    public int getFirstSlot(long keyHash) {
        return keyIndex.getFirstSlot(keyHash);
    }

    public long prefetchKeys(LongArrayList keyHashes) {
        return keyIndex.prefetchChains(keyHashes);
    }

    /** Prefetches the rows in {@code slots}, and then what they point to. A slot or a link may predate {@link #shrinkTables}. */
    public long prefetchSagas(IntArrayList slots) {
        long sum = rows.prefetchRows(slots);
        LongArrayList keyHashes = new LongArrayList(slots.size());
        IntArrayList detailHandles = new IntArrayList(slots.size());
        IntArrayList adjacentSlots = new IntArrayList(2 * slots.size());
        IntArrayList expiringSlots = new IntArrayList();
        for (int index = 0; index < slots.size(); index++) {
            if (slots.get(index) >= getSlotLimit()) {
                continue;
            }
            Row row = rows.get(slots.get(index));
            keyHashes.add(row.get(SagaRow.KEY_HASH));
            detailHandles.add(row.getInt(SagaRow.DETAILS_HANDLE));
            adjacentSlots.add(row.getInt(SagaRow.PREVIOUS_ACTIVE), row.getInt(SagaRow.NEXT_ACTIVE));
            if (!SagaRow.isFree(row) && SagaRow.canExpire(row)) {
                expiringSlots.add(slots.get(index));
            }
        }
        return sum
                + details.prefetchBlobs(detailHandles)
                + rows.prefetchColumn(adjacentSlots, SagaRow.NEXT_ACTIVE)
                + deadlines.prefetchNodes(expiringSlots)
                + prefetchKeys(keyHashes);
    }

    /** Frees the memory that a past peak left behind. A saga keeps its slot, so the rows below an open one stay allocated. */
    public void shrinkTables() {
        if (getSlotLimit() > MIN_SHRINK_SLOT_COUNT + SHRINK_DIVISOR * sagaCounts.getTotal()) {
            rows.trimSlots(SagaRow::isFree);
            deadlines.trimSlots(getSlotLimit());
        }
        if (details.getAllocatedBytes() > MIN_SHRINK_DETAIL_BYTES + SHRINK_DIVISOR * detailBytes.getTotal()) {
            BlobTable compacted = new BlobTable();
            for (int slot = 1; slot < getSlotLimit(); slot++) {
                Row row = rows.get(slot);
                if (!SagaRow.isFree(row)) {
                    row.set(SagaRow.DETAILS_HANDLE, compacted.add(details.get(row.getInt(SagaRow.DETAILS_HANDLE))));
                }
            }
            details = compacted;
        }
    }

    public void onNewEpoch() {
        activeSagas.markAllInherited();
    }

    public long getNextDeadlineMillis() {
        return deadlines.getFirstDeadline();
    }

    public long getInFlightCount() {
        return getCount(TransferState.APPROVING) + getCount(TransferState.HELD) + getCount(TransferState.CREDITING);
    }

    public SagaStatistics getStatistics() {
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

    /** Captures the holds. The result adds them to {@code audit}, on any thread. */
    public Runnable captureHolds(DeepAudit audit) {
        TableSnapshot snapshot = rows.takeSnapshot();
        return () -> snapshot.forEachRow(row -> {
            if (!SagaRow.isFree(row)) {
                audit.addHold(row.getInt(SagaRow.CURRENCY_INDEX), SagaRow.getHeldAmount(row));
            }
        });
    }

    public SnapshotPart takeSnapshot() {
        SnapshotPart counters = SnapshotPart.encodeItem(writer -> {
            writer.writeVarLong(lastSequence);
            writer.writeVarLongs(stateCounts);
            activeSagas.writeTo(writer);
        });
        return SnapshotPart.concatenateParts(
                counters,
                SagaRow.takeSnapshot(rows),
                details.takeSnapshot(),
                keyIndex.takeSnapshot(),
                deadlines.takeSnapshot());
    }

    public void restore(ChunkReader chunks, SnapshotFormat format) {
        ByteReader counters = chunks.beginItem();
        lastSequence = counters.readVarLong();
        stateCounts = counters.readVarLongs();
        activeSagas.restore(counters);
        format.restoreSagaRows(chunks, rows);
        details.restore(chunks);
        keyIndex.restore(chunks);
        deadlines.restore(chunks);
        for (int slot = 1; slot < getSlotLimit(); slot++) {
            Saga saga = findBySlot(slot);
            if (saga != null) {
                countUsage(saga, 1);
                indexParties(saga);
            }
        }
    }

    private void countUsage(Saga saga, int sign) {
        sagaCounts.add(saga.payerParticipantId, sign);
        detailBytes.add(saga.payerParticipantId, sign * BlobTable.getStoredBytes(saga.details.length));
        TransferId original = saga.kind == TransferKind.REFUND
                ? SagaDetails.decode(saga.details).refundOf()
                : null;
        if (original != null) {
            refunds.countInFlight(original, sign);
        }
    }

    private void insertRow(Saga saga) {
        saga.slot = rows.allocateSlot();
        Row row = rows.get(saga.slot);
        SagaRow.writeSaga(saga, row);
        row.set(SagaRow.CURRENCY_INDEX, ledger.getCurrencyIndex(saga.currency));
        row.set(SagaRow.DETAILS_HANDLE, details.add(saga.details));
        keyIndex.add(saga.id.keyHash(), saga.slot);
        countUsage(saga, 1);
        updateIndexes(saga, false, false);
        indexParties(saga);
    }

    private void updateRow(Saga saga) {
        Row row = rows.get(saga.slot);
        TransferState previousState = SagaRow.getState(row);
        stateCounts[previousState.getCode()]--;
        updateIndexes(saga, SagaRow.canExpire(row), isActive(previousState));
        PartyIndex previousIndex = findPartyIndex(saga.kind, previousState);
        boolean reindexed = !Objects.equals(previousIndex, findPartyIndex(saga.kind, saga.state))
                || SagaRow.getPayeeParticipantId(row) != saga.payeeParticipantId;
        if (reindexed && previousIndex != null) {
            previousIndex.remove(saga.slot);
        }
        if (saga.state.isTerminal()) {
            keyIndex.remove(saga.id.keyHash(), saga.slot);
            details.remove(row.getInt(SagaRow.DETAILS_HANDLE));
            rows.freeSlot(saga.slot);
            countUsage(saga, -1);
        } else {
            SagaRow.writeSaga(saga, row);
            if (reindexed) {
                indexParties(saga);
            }
        }
    }

    private void updateIndexes(Saga saga, boolean couldExpire, boolean wasActive) {
        boolean canExpire = !saga.state.isTerminal() && saga.definition.isBeforePivot(saga.stepIndex);
        if (canExpire && !couldExpire) {
            deadlines.add(saga.slot, saga.deadlineMillis);
        } else if (!canExpire && couldExpire) {
            deadlines.remove(saga.slot);
        }
        if (isActive(saga.state) && !wasActive) {
            activeSagas.add(saga.slot);
        } else if (!isActive(saga.state) && wasActive) {
            activeSagas.remove(saga.slot, context.getStamp().epoch());
        }
    }

    private long getCount(TransferState state) {
        return stateCounts[state.getCode()];
    }

    private static boolean isActive(TransferState state) {
        return state != TransferState.HELD && !state.isTerminal();
    }
}
