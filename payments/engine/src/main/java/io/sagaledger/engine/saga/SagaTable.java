package io.sagaledger.engine.saga;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntIntHashMap;
import com.carrotsearch.hppc.LongArrayList;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ChunkReader;
import io.sagaledger.codec.CodeTable;
import io.sagaledger.codec.Row;
import io.sagaledger.codec.SnapshotPart;
import io.sagaledger.engine.cap.CapAllowances;
import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.engine.history.TransferRecord;
import io.sagaledger.engine.history.TransferRow;
import io.sagaledger.engine.message.ClaimGrant;
import io.sagaledger.engine.table.AliasTable;
import io.sagaledger.engine.table.ClaimGrants;
import io.sagaledger.engine.table.RefundCounters;
import io.sagaledger.engine.table.RefundFilter;
import io.sagaledger.engine.table.WindowRegistry;
import io.sagaledger.ledger.DeepAudit;
import io.sagaledger.ledger.Ledger;
import io.sagaledger.ledger.table.BlobTable;
import io.sagaledger.ledger.table.DeadlineQueue;
import io.sagaledger.ledger.table.SlotTable;
import io.sagaledger.ledger.table.TableScan;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.SagaDetails;
import io.sagaledger.model.SagaStatistics;
import io.sagaledger.model.SettlementWindow;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The in-flight sagas of one shard in primitive tables, indexed by key hash, deadline and activation order. */
public final class SagaTable {
    static final long STOPPED_TIMER_MILLIS = Long.MAX_VALUE;

    /** A table shrinks once less than one part in this many is in use, which a steady load never causes. */
    private static final int SHRINK_DIVISOR = 4;

    private static final int MIN_SHRINK_SLOT_COUNT = 64;
    private static final long MIN_SHRINK_DETAIL_BYTES = 16 << 10;

    private final CodeTable<SagaDefinition> definitions;
    private final MachineContext context;
    private final Ledger ledger;
    private final RefundCounters refunds;
    private final SagaExposures exposures;
    private final RefundFilter refundFilter = new RefundFilter();
    private final SlotTable rows = new SlotTable(SagaRow.COLUMN_COUNT);
    private BlobTable details = new BlobTable();
    private final SagaUsage usage = new SagaUsage();
    private final SagaKeyIndex keyIndex = new SagaKeyIndex(rows);
    private final DeadlineQueue deadlines = new DeadlineQueue();

    /** The deadlines of the sagas whose timers are stopped, for the statistics. It is not replicated state. */
    private final DeadlineQueue deferredDeadlines = new DeadlineQueue();

    private final ActiveSagaList activeSagas = new ActiveSagaList(rows);
    private final PartyIndex holds = new PartyIndex(rows);
    private final PartyIndex recalls = new PartyIndex(rows);
    private long recallCount;

    /** The other sagas, while they are approving. A plain transfer is in neither index. */
    private final PartyIndex approvals = new PartyIndex(rows);

    /** By state code. The terminal states count every transfer that ever reached them. */
    private long[] stateCounts = new long[TransferState.values().length];

    /** By settlement window, the sagas in flight that are stamped with it. */
    private final IntIntHashMap countsByWindow = new IntIntHashMap();

    private long lastSequence;

    private Saga reusedSaga;

    /** Selects sagas by their current step and their payer, without loading them. */
    @FunctionalInterface
    public interface StepFilter {
        boolean matchesStep(StepDefinition step, long payer);
    }

    public SagaTable(
            CodeTable<SagaDefinition> definitions,
            MachineContext context,
            Ledger ledger,
            RefundCounters refunds,
            CapAllowances capAllowances) {
        exposures = new SagaExposures(capAllowances);
        this.definitions = definitions;
        reusedSaga = new Saga(definitions);
        this.refunds = refunds;
        this.context = context;
        this.ledger = ledger;
    }

    public TransferId allocateId(long account, PackedKey key) {
        return allocateId(context.hashKey(account, key));
    }

    public TransferId allocateId(long keyHash) {
        return new TransferId(context.getShard(), ++lastSequence, keyHash);
    }

    public void skipSequencesThrough(long sequence) {
        lastSequence = Math.max(lastSequence, sequence);
        refundFilter.markUnknownThrough(lastSequence);
    }

    public RefundFilter getRefundFilter() {
        return refundFilter;
    }

    public SagaUsage getUsage() {
        return usage;
    }

    public int getAllocatedCount() {
        return rows.getAllocatedCount();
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

    /** Like {@link #scanHolds}. */
    public int scanRecalls(int firstSlot, PartyFilter filter, long maxCost, IntPredicate visitor) {
        return recalls.scanSlots(firstSlot, filter, maxCost, visitor);
    }

    /** Returns the open recall of the original with {@code counterKey}; see {@link RefundCounters#getKey}. */
    public @Nullable Saga findOpenRecall(long counterKey) {
        if (recallCount == 0) {
            return null;
        }
        int slot = keyIndex.findSlot(refunds.hashRecallKey(counterKey), candidate -> {
            Saga saga = loadSaga(candidate);
            return saga.getKind() == TransferKind.RECALL && refunds.getKey(saga.getOriginalId()) == counterKey;
        });
        return slot == SlotTable.NO_SLOT ? null : loadSaga(slot);
    }

    /** Visits the approving sagas of {@code payer}. {@code action} may end its saga. */
    public void forEachApprovingSaga(long payer, Consumer<Saga> action) {
        for (PartyIndex index : List.of(approvals, holds, recalls)) {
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
        if (kind == TransferKind.RECALL) {
            return state.isTerminal() ? null : recalls;
        }
        return state == TransferState.APPROVING ? approvals : null;
    }

    private void indexParties(Saga saga) {
        PartyIndex index = findPartyIndex(saga.getKind(), saga.getState());
        if (index != null) {
            index.add(saga.slot);
        }
    }

    /** Like {@link #findBySlot}, but the result is valid only until the next command. */
    @Nullable
    Saga findForCommand(int slot) {
        return slot >= getSlotLimit() || SagaRow.isFree(rows.get(slot)) ? null : loadSaga(slot, reusedSaga);
    }

    /** Returns a new saga, which is valid only until the next command. */
    public Saga createSaga(TransferId id, SagaDefinition definition, long currencyNumber, long amount) {
        return reusedSaga.initialize(id, definition, currencyNumber, amount);
    }

    public Saga loadSaga(int slot) {
        return loadSaga(slot, new Saga(definitions));
    }

    private Saga loadSaga(int slot, Saga target) {
        Row row = rows.get(slot);
        int handle = SagaRow.getDetailsHandle(row);
        target.copyFrom(context.getShard(), slot, row, handle == SlotTable.NO_SLOT ? null : details.get(handle));
        return target;
    }

    public @Nullable Saga findById(TransferId id) {
        int slot = findSlot(id);
        return slot == SlotTable.NO_SLOT ? null : loadSaga(slot);
    }

    /** Returns the step for which a saga waits, or null if it is not in flight. */
    public @Nullable StepDefinition findCurrentStep(TransferId id) {
        int slot = findSlot(id);
        return slot == SlotTable.NO_SLOT ? null : getStep(rows.get(slot));
    }

    private int findSlot(TransferId id) {
        return id.shard() == context.getShard()
                ? keyIndex.findSlot(id.keyHash(), slot -> TransferRow.SEQUENCE.get(rows.get(slot)) == id.sequence())
                : SlotTable.NO_SLOT;
    }

    /** Returns the newest saga whose key has {@code keyHash}. */
    public @Nullable Saga findByKeyHash(long keyHash) {
        List<Saga> matches = new ArrayList<>();
        var _ = keyIndex.findSlot(keyHash, slot -> !matches.add(loadSaga(slot)));
        return matches.stream().max(Comparator.comparingLong(Saga::getSequence)).orElse(null);
    }

    /** Returns the saga that {@code grant} names, if it {@link Saga#isUnclaimed}. It is valid only until the next command. */
    public @Nullable Saga findUnclaimed(ClaimGrant grant) {
        int slot = keyIndex.findSlot(grant.getKeyHash(), candidate -> {
            Saga saga = loadSaga(candidate, reusedSaga);
            return saga.isUnclaimed()
                    && saga.getPayer() == grant.getAccount()
                    && ClaimGrants.computeFingerprint(context, saga.getPayerParticipantId(), saga.getKey())
                            == grant.getFingerprint();
        });
        return slot == SlotTable.NO_SLOT ? null : reusedSaga;
    }

    public @Nullable Saga findByKey(long keyHash, long account, PackedKey key) {
        int slot = keyIndex.findSlot(keyHash, candidate -> loadSaga(candidate).hasKey(account, key));
        return slot == SlotTable.NO_SLOT ? null : loadSaga(slot);
    }

    /** Returns the saga before its pivot with the earliest deadline, if the log time has reached that. */
    @Nullable
    Saga findOverdue() {
        return deadlines.getFirstDeadline() <= context.getTimeMillis()
                ? loadSaga(deadlines.getFirstSlot(), reusedSaga)
                : null;
    }

    /** Moves the timer of {@code saga}, which is before its pivot, without a change of its deadline. */
    public void setTimer(Saga saga, long timeMillis) {
        removeTimer(saga.slot);
        deadlines.add(saga.slot, timeMillis);
        indexStoppedTimer(saga);
    }

    private void indexStoppedTimer(Saga saga) {
        if (isTimerStopped(saga.slot)) {
            deferredDeadlines.add(saga.slot, saga.getDeadlineMillis());
        }
    }

    private void removeTimer(int slot) {
        if (isTimerStopped(slot)) {
            deferredDeadlines.remove(slot);
        }
        deadlines.remove(slot);
    }

    private boolean isTimerStopped(int slot) {
        return deadlines.getSlotDeadline(slot) == STOPPED_TIMER_MILLIS;
    }

    /** Visits, in activation order, the sagas that are not held and satisfy {@code filter}. {@code action} may end its saga. */
    public void forEachActiveSaga(StepFilter filter, Consumer<Saga> action) {
        for (int slot : activeSagas.listSlots()) {
            Row row = rows.get(slot);
            if (filter.matchesStep(getStep(row), TransferRow.PAYER.get(row))) {
                action.accept(loadSaga(slot));
            }
        }
    }

    /** Stores a new saga or the new state of a loaded one. A terminal saga leaves the table. */
    public void storeSaga(Saga saga) {
        countTransfer(saga);
        if (saga.slot != SlotTable.NO_SLOT) {
            updateRow(saga);
            return;
        }
        exposures.countSaga(saga, 0);
        if (!saga.getState().isTerminal()) {
            insertRow(saga);
        }
    }

    /** Stores the details of a saga in flight. {@link #storeSaga} detects only a change of their size. */
    public void updateDetails(Saga saga) {
        replaceDetails(saga, rows.get(saga.slot));
    }

    /** Counts the entry of {@code transfer} into its state. */
    public void countTransfer(TransferRecord transfer) {
        context.getStateHash()
                .add(
                        transfer.getSequence(),
                        transfer.getDeadlineMillis() + transfer.getState().getCode());
        stateCounts[transfer.getState().getCode()]++;
    }

    /** Returns the probable slot of the saga with {@code keyHash}, for a prefetch. */
    public int guessSlot(long keyHash) {
        return keyIndex.guessSlot(keyHash);
    }

    public long prefetchKeys(long[] keyHashes, int count) {
        return keyIndex.prefetchBuckets(keyHashes, count);
    }

    /** Prefetches the rows in {@code slots} and what they point to, and adds their payers to {@code payers}. A slot may be stale. */
    public long prefetchSagas(IntArrayList slots, LongArrayList payers) {
        long sum = rows.prefetchRows(slots);
        IntArrayList detailHandles = new IntArrayList();
        IntArrayList expiringSlots = new IntArrayList();
        for (int index = 0; index < slots.size(); index++) {
            int slot = slots.get(index);
            Row row = slot < getSlotLimit() ? rows.get(slot) : null;
            if (row == null || SagaRow.isFree(row)) {
                continue;
            }
            payers.add(TransferRow.PAYER.get(row));
            if (SagaRow.getDetailsHandle(row) != SlotTable.NO_SLOT) {
                detailHandles.add(SagaRow.getDetailsHandle(row));
            }
            if (canExpire(row)) {
                expiringSlots.add(slot);
            }
        }
        return sum + details.prefetchBlobs(detailHandles) + deadlines.prefetchNodes(expiringSlots);
    }

    /** Frees the memory that a past peak left behind. A saga keeps its slot, so the rows below an open one stay allocated. */
    public void shrinkTables() {
        if (getSlotLimit()
                > MIN_SHRINK_SLOT_COUNT + SHRINK_DIVISOR * usage.getSagaCounts().getTotal()) {
            keyIndex.applyChanges();
            activeSagas.compactRing();
            rows.trimSlots(SagaRow::isFree);
            deadlines.trimSlots(getSlotLimit());
        }
        long detailBytes = usage.getDetailBytes().getTotal();
        if (usage.getAllocatedDetailBytes() > MIN_SHRINK_DETAIL_BYTES + SHRINK_DIVISOR * detailBytes) {
            usage.setAllocatedDetailBytes(detailBytes);
            BlobTable compacted = new BlobTable();
            for (int slot = 1; slot < getSlotLimit(); slot++) {
                int handle = SagaRow.getDetailsHandle(rows.get(slot));
                if (handle != SlotTable.NO_SLOT) {
                    TransferRow.DETAILS_HANDLE.set(rows.get(slot), compacted.add(details.get(handle)));
                }
            }
            details = compacted;
        }
    }

    /** Keeps the working copy in the young generation, where storing a reference needs no memory fence. */
    public void renewWorkingCopy() {
        reusedSaga = new Saga(definitions);
    }

    public void onNewEpoch() {
        activeSagas.markAllInherited();
    }

    public long getNextDeadlineMillis() {
        return deadlines.getFirstDeadline();
    }

    public boolean hasSagaInWindow(int window) {
        return countsByWindow.containsKey(window);
    }

    private void countWindow(int window, int sign) {
        if (window != SettlementWindow.NONE && countsByWindow.addTo(window, sign) == 0) {
            countsByWindow.remove(window);
        }
    }

    public long getInFlightCount() {
        return getCount(TransferState.APPROVING) + getCount(TransferState.HELD) + getCount(TransferState.CREDITING);
    }

    public SagaStatistics getStatistics(WindowRegistry windows, AliasTable aliases, ClaimGrants claims) {
        return new SagaStatistics(
                ledger.getAccountCount(),
                getInFlightCount(),
                getCount(TransferState.APPROVING),
                getCount(TransferState.HELD),
                recallCount,
                activeSagas.getInheritedCount(),
                getCount(TransferState.COMPLETED),
                getCount(TransferState.COMPENSATED),
                context.getFencedDecisionCount(),
                getOldestActivationMillis(),
                Math.min(getNextDeadlineMillis(), deferredDeadlines.getFirstDeadline()),
                windows.getOpenWindow(),
                windows.getClosingSinceMillis(),
                aliases.getCounts().getTotal(),
                aliases.getStaleCount(),
                claims.getDuplicateCount(),
                claims.getOverdueCount());
    }

    /** Starts a scan that adds the present holds to {@code audit}. */
    public TableScan captureHolds(DeepAudit audit) {
        return rows.startScan(row -> {
            if (!SagaRow.isFree(row)) {
                audit.addHold(TransferRow.CURRENCY.get(row), SagaRow.getHeldAmount(row));
            }
        });
    }

    public SnapshotPart takeSnapshot() {
        SnapshotPart counters = SnapshotPart.encodeItem(writer -> {
            writer.writeVarLong(lastSequence);
            writer.writeVarLongs(stateCounts);
            writer.writeVarLong(usage.getAllocatedDetailBytes());
        });
        return SnapshotPart.concatenateParts(
                counters,
                rows.takeSnapshot(),
                details.takeSnapshot(),
                deadlines.takeSnapshot(),
                activeSagas.takeSnapshot());
    }

    public void restore(ChunkReader chunks) {
        usage.setAllocatedDetailBytes(restoreCounters(chunks).readVarLong());
        rows.restore(chunks);
        details.restore(chunks);
        deadlines.restore(chunks);
        activeSagas.restore(chunks);
        forEachSaga(saga -> {
            indexRestoredSaga(saga);
            if (saga.isBeforePivot()) {
                indexStoppedTimer(saga);
            }
        });
    }

    /** Loads a snapshot of level 1 or 2, whose rows {@code format} converts. Every saga keeps its slot. */
    public void restore(ChunkReader chunks, Level2SagaFormat format) {
        ByteReader activeList = restoreCounters(chunks);
        format.readActiveList(activeList);
        format.restoreRows(chunks, rows, ledger);
        BlobTable storedDetails = new BlobTable();
        storedDetails.restore(chunks);
        usage.setAllocatedDetailBytes(storedDetails.getAllocatedBytes());
        format.skipKeyIndex(chunks);
        deadlines.restore(chunks);
        format.restoreActiveList(rows, activeSagas);
        for (int slot = 1; slot < getSlotLimit(); slot++) {
            Row row = rows.get(slot);
            if (!SagaRow.isFree(row)) {
                reusedSaga.copyFrom(context.getShard(), slot, row, null);
                reusedSaga.setDetails(SagaDetails.decode(storedDetails.get(SagaRow.getDetailsHandle(row))));
                storeDetails(reusedSaga);
                row.copyFrom(reusedSaga.getValues(), SagaRow.COLUMN_COUNT);
                indexRestoredSaga(reusedSaga);
            }
        }
    }

    private ByteReader restoreCounters(ChunkReader chunks) {
        ByteReader counters = chunks.beginItem();
        lastSequence = counters.readVarLong();
        refundFilter.markUnknownThrough(lastSequence);
        stateCounts = counters.readVarLongs();
        return counters;
    }

    private void forEachSaga(Consumer<Saga> action) {
        for (int slot = 1; slot < getSlotLimit(); slot++) {
            Saga saga = findForCommand(slot);
            if (saga != null) {
                action.accept(saga);
            }
        }
    }

    /** Returns 0 if no saga is active. */
    public long getOldestActivationMillis() {
        int slot = activeSagas.getFirstSlot();
        return slot == SlotTable.NO_SLOT ? 0 : loadSaga(slot).getActivation().timeMillis();
    }

    private void indexRestoredSaga(Saga saga) {
        indexSaga(saga);
        exposures.restoreSaga(rows.get(saga.slot), saga.getCurrentStep());
    }

    private void indexSaga(Saga saga) {
        keyIndex.add(saga.getKeyHash(), saga.slot);
        countWindow(saga.getWindow(), 1);
        countUsage(saga, 1);
        indexParties(saga);
    }

    private void storeDetails(Saga saga) {
        byte[] encoded = saga.getEncodedDetails();
        saga.storedDetailBytes = saga.getDetailBytes();
        TransferRow.DETAILS_HANDLE.set(saga.getValues(), encoded == null ? SlotTable.NO_SLOT : details.add(encoded));
    }

    private void replaceDetails(Saga saga, Row row) {
        usage.addDetailBytes(
                saga,
                BlobTable.getStoredBytes(saga.getDetailBytes()) - BlobTable.getStoredBytes(saga.storedDetailBytes));
        // A terminal saga leaves the table with the details that it has stored.
        if (!saga.getState().isTerminal()) {
            details.remove(SagaRow.getDetailsHandle(row));
            storeDetails(saga);
            TransferRow.DETAILS_HANDLE.set(row, TransferRow.DETAILS_HANDLE.get(saga.getValues()));
        }
    }

    private void countUsage(Saga saga, int sign) {
        usage.countSaga(saga, sign);
        if (saga.getKind().returnsOriginal()) {
            refunds.countInFlight(saga.getOriginalId(), sign * saga.getPayableAmount());
            recallCount += saga.getKind() == TransferKind.RECALL ? sign : 0;
        }
    }

    private void insertRow(Saga saga) {
        saga.slot = rows.allocateSlot();
        storeDetails(saga);
        Row row = rows.get(saga.slot);
        updateIndexes(saga, row, false, false);
        row.copyFrom(saga.getValues(), SagaRow.COLUMN_COUNT);
        indexSaga(saga);
    }

    private void updateRow(Saga saga) {
        Row row = rows.get(saga.slot);
        exposures.updateSaga(row, getStep(row), saga);
        if (saga.getKind() == TransferKind.RECALL) {
            refunds.countInFlight(saga.getOriginalId(), saga.getPayableAmount() - SagaRow.getPayableAmount(row));
        }
        if (saga.storedDetailBytes != saga.getDetailBytes()) {
            replaceDetails(saga, row);
        }
        TransferState previousState = SagaRow.getState(row);
        stateCounts[previousState.getCode()]--;
        countWindow((int) TransferRow.WINDOW.get(row), -1);
        updateIndexes(saga, row, canExpire(row), isActive(previousState));
        PartyIndex previousIndex = findPartyIndex(saga.getKind(), previousState);
        boolean reindexed = !Objects.equals(previousIndex, findPartyIndex(saga.getKind(), saga.getState()))
                || SagaRow.getPayeeParticipantId(row) != saga.getPayeeParticipantId();
        if (reindexed && previousIndex != null) {
            previousIndex.remove(saga.slot);
        }
        if (saga.getState().isTerminal()) {
            keyIndex.remove(saga.getKeyHash(), saga.slot);
            details.remove(SagaRow.getDetailsHandle(row));
            rows.freeSlot(saga.slot);
            countUsage(saga, -1);
        } else {
            row.copyFrom(saga.getValues(), SagaRow.COLUMN_COUNT);
            countWindow(saga.getWindow(), 1);
            if (reindexed) {
                indexParties(saga);
            }
        }
    }

    private void updateIndexes(Saga saga, Row row, boolean couldExpire, boolean wasActive) {
        boolean canExpire = !saga.getState().isTerminal() && saga.isBeforePivot();
        if (canExpire && !couldExpire) {
            deadlines.add(
                    saga.slot,
                    saga.isUnclaimed()
                            ? OverdueClaim.computeTimerMillis(context.getTimeMillis(), saga.getDeadlineMillis())
                            : saga.getDeadlineMillis());
        } else if (!canExpire && couldExpire) {
            removeTimer(saga.slot);
        }
        // A compaction of the list since the saga was loaded has changed only its row.
        int position = (int) TransferRow.ACTIVE_POSITION.get(row);
        if (isActive(saga.getState()) && !wasActive) {
            position = activeSagas.add(saga.slot);
        } else if (!isActive(saga.getState()) && wasActive) {
            activeSagas.remove(position);
        }
        TransferRow.ACTIVE_POSITION.set(saga.getValues(), position);
    }

    SagaDefinition getDefinition(int code) {
        return definitions.get(code);
    }

    private StepDefinition getStep(Row row) {
        return getDefinition((int) TransferRow.DEFINITION.get(row)).getStep((int) TransferRow.STEP_INDEX.get(row));
    }

    private boolean canExpire(Row row) {
        return getDefinition((int) TransferRow.DEFINITION.get(row))
                .isBeforePivot((int) TransferRow.STEP_INDEX.get(row));
    }

    private long getCount(TransferState state) {
        return stateCounts[state.getCode()];
    }

    private static boolean isActive(TransferState state) {
        return state != TransferState.HELD && !state.isTerminal();
    }
}
