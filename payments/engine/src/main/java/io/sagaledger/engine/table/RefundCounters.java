package io.sagaledger.engine.table;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.ChunkReader;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.codec.Row;
import io.sagaledger.codec.SnapshotPart;
import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.engine.history.HistoryAppender;
import io.sagaledger.engine.history.RefundTotalRecord;
import io.sagaledger.ledger.Account;
import io.sagaledger.ledger.Ledger;
import io.sagaledger.ledger.table.DeadlineQueue;
import io.sagaledger.ledger.table.RowMap;
import io.sagaledger.ledger.table.SlotTable;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.operation.transfer.CreateRefund;
import io.sagaledger.model.operation.transfer.ReturnRequest;
import java.util.Objects;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The amount that refunds have reserved, per original transfer, while that is in use. An idle counter moves to the history. A refund
 * then brings the total that its gateway has read there, which is current unless the counter has been used and has moved again since.
 */
public final class RefundCounters {
    public static final int REFUND_WINDOW_DAYS = 90;

    private static final long REFUND_WINDOW_MILLIS = REFUND_WINDOW_DAYS * 86_400_000L;

    /** Exceeds the time from a gateway's read of a total to the commit of its refund. */
    private static final long IDLE_TIMEOUT_MILLIS = 60_000;

    /** Level 1 kept a counter in memory until this long after the refund window, and then dropped it. */
    private static final long LEVEL_1_RETRY_PERIOD_MILLIS = 2 * 86_400_000L;

    /** More than one, so that the table shrinks while refunds continue. */
    public static final int MAX_EVICTIONS_PER_REFUND = 4;

    private static final int RESERVED_AMOUNT = 1;
    private static final int PAYER = 2;

    /** This and the next column are 0 in a snapshot of level 1, which lacks them. */
    private static final int LAST_USE_MILLIS = 3;

    private static final int LAST_USE_VERSION = 4;

    private static final int COLUMN_COUNT = 5;
    private static final int COUNTER_KEY = 0;

    private final MachineContext context;
    private final Ledger ledger;

    /** By counter key. An open recall's accept reads no history, so the counter of its original stays in memory if there is one. */
    private final LongPredicate hasOpenRecall;

    private final UsageCounter counts = new UsageCounter();
    private final RowMap counters = new RowMap(COLUMN_COUNT);
    private final SlotTable expiringKeys = new SlotTable(1);
    private final DeadlineQueue expiries = new DeadlineQueue();

    /** The total of the refunds in flight, by counter key. Their compensation needs the counter in memory. It follows from the saga table. */
    private final RowMap inFlightAmounts = new RowMap(2);

    /** Counts the changes of all counters from level 2 on. Log time would not do, because it stands still on an idle shard. */
    private long version;

    /** Every counter that has changed after this version is in memory. */
    private long evictedVersion;

    /** The first version of the present generation. A refund with an older total can have an original whose credit is lost. */
    private long generationVersion;

    public RefundCounters(MachineContext context, Ledger ledger, LongPredicate hasOpenRecall) {
        this.hasOpenRecall = hasOpenRecall;
        this.context = context;
        this.ledger = ledger;
    }

    /** Returns the counters by the participant that refunded. */
    public UsageCounter getCounts() {
        return counts;
    }

    public long getVersion() {
        return version;
    }

    /** Also invalidates every total that a gateway has read, which can include lost refunds. */
    public void skipVersionsThrough(long lastSkippedVersion) {
        version = Math.max(version, lastSkippedVersion) + 1;
        evictedVersion = version;
        generationVersion = version;
    }

    public boolean isWindowOpen(CreateRefund refund) {
        return context.getTimeMillis() < refund.originalFinishedAtMillis() + REFUND_WINDOW_MILLIS;
    }

    /** Returns the time from which level 1 dropped the counter of an original, without a record in the history. */
    public static long computeLevel1DropMillis(long originalFinishedAtMillis) {
        return originalFinishedAtMillis + REFUND_WINDOW_MILLIS + LEVEL_1_RETRY_PERIOD_MILLIS;
    }

    /** Returns null if the counter of {@code original} is not in memory. */
    public @Nullable RefundTotalRecord findTotal(TransferId original) {
        Row counter = counters.findRow(getKey(original));
        return counter == null ? null : toRecord(counter);
    }

    /** Returns whether the total that {@code refund} brings, or the counter in memory, includes every earlier refund. */
    public boolean isTotalKnown(ReturnRequest refund) {
        long readVersion = refund.storedTotal().version();
        return readVersion >= evictedVersion
                || (readVersion >= generationVersion && findTotal(refund.original()) != null);
    }

    /** Returns whether the counter was used after {@code refund} read its known total. A compensation can have restored the amount. */
    public boolean isUsedSinceRead(ReturnRequest refund) {
        Row counter = counters.findRow(getKey(refund.original()));
        return counter != null
                && counter.get(LAST_USE_VERSION) > refund.storedTotal().version();
    }

    /** Returns the total of the refunds of {@code original}, which is {@code storedAmount} unless its counter is in memory. */
    public long getTotal(TransferId original, long storedAmount) {
        RefundTotalRecord total = findTotal(original);
        return total == null ? storedAmount : total.amount();
    }

    /** Returns the part of the original of {@code request} that no refund has reserved. */
    public long getRefundableAmount(ReturnRequest request) {
        return request.originalCapturedAmount()
                - getTotal(request.original(), request.storedTotal().amount());
    }

    /** Records a refund; {@code reservedAmount} is 0 for a declined one. */
    public void recordRefund(ReturnRequest refund, long reservedAmount) {
        reserveAmount(
                refund.original(),
                refund.originalFinishedAtMillis(),
                refund.account(),
                refund.storedTotal().amount(),
                reservedAmount);
    }

    /** Adds {@code reservedAmount} to the total of {@code original}, which is as in {@link #getTotal}. */
    public void reserveAmount(
            TransferId original, long originalFinishedAtMillis, long payer, long storedAmount, long reservedAmount) {
        if (context.isLevel1()) {
            dropClosedWindows();
        }
        long key = getKey(original);
        boolean inMemory = counters.findRow(key) != null;
        if (!inMemory) {
            int slot = expiringKeys.allocateSlot();
            expiringKeys.get(slot).set(COUNTER_KEY, key);
            expiries.add(
                    slot,
                    context.isLevel1()
                            ? computeLevel1DropMillis(originalFinishedAtMillis)
                            : context.getTimeMillis() + IDLE_TIMEOUT_MILLIS);
        }
        Row counter = counters.findOrInsert(key);
        if (inMemory) {
            // A forced recovery can reuse the original's sequence, so the payer can differ.
            countCounter(counter.get(PAYER), -1);
        }
        countCounter(payer, 1);
        counter.set(PAYER, payer);
        addAmount(counter, reservedAmount + (inMemory ? 0 : storedAmount));
    }

    public void restoreAmount(TransferId original, long amount) {
        Row counter = counters.findRow(getKey(original));
        // Level 1 dropped a counter whose window had closed, even with a refund in flight.
        if (counter != null) {
            addAmount(counter, -amount);
        }
    }

    /** Returns the part of the counter of {@code original} whose refunds have not completed. */
    public long getInFlightAmount(TransferId original) {
        Row total = inFlightAmounts.findRow(getKey(original));
        return total == null ? 0 : total.get(RESERVED_AMOUNT);
    }

    /** Counts the amount of a refund of {@code original} that enters or leaves the saga table. */
    public void countInFlight(TransferId original, long delta) {
        Row total = inFlightAmounts.findOrInsert(getKey(original));
        total.add(RESERVED_AMOUNT, delta);
        if (total.get(RESERVED_AMOUNT) == 0) {
            inFlightAmounts.remove(getKey(original));
        }
    }

    /** Moves up to {@code maxCount} idle counters to {@code history}. */
    public void evictIdleCounters(HistoryAppender history, int maxCount) {
        for (int count = 0; count < maxCount && !context.isLevel1() && hasExpiry(); count++) {
            int slot = expiries.getFirstSlot();
            long key = expiringKeys.get(slot).get(COUNTER_KEY);
            Row counter = Objects.requireNonNull(counters.findRow(key));

            if (inFlightAmounts.findRow(key) != null
                    || hasOpenRecall.test(key)
                    || context.getTimeMillis() < counter.get(LAST_USE_MILLIS) + IDLE_TIMEOUT_MILLIS) {
                postponeEviction(slot);
            } else {
                history.appendRefundTotal(toRecord(counter));
                evictedVersion = Math.max(evictedVersion, counter.get(LAST_USE_VERSION));
                removeCounter(slot);
            }
        }
    }

    /** Makes the counters of level 1 idle from now on. */
    public void migrateLevel1Counters() {
        for (int slot : expiries.listSlots()) {
            markUsed(Objects.requireNonNull(
                    counters.findRow(expiringKeys.get(slot).get(COUNTER_KEY))));
            postponeEviction(slot);
        }
    }

    public long getKey(TransferId original) {
        return original.sequence() * context.getSharding().getGroupCount() + original.shard();
    }

    /** Returns the key hash of every recall of the original with {@code counterKey}, so that the key indexes find them by their original. */
    public long hashRecallKey(long counterKey) {
        return context.hashKey(-counterKey, "recall");
    }

    public SnapshotPart takeSnapshot() {
        return SnapshotPart.concatenateParts(
                counters.takeSnapshot(), expiringKeys.takeSnapshot(), expiries.takeSnapshot());
    }

    public void restore(ChunkReader chunks) {
        counters.restore(chunks);
        expiringKeys.restore(chunks);
        expiries.restore(chunks);
        counters.forEachRow(counter -> countCounter(counter.get(PAYER), 1));
    }

    public void writeHeader(ByteWriter writer) {
        writer.writeVarLong(version);
        writer.writeVarLong(evictedVersion);
        if (context.getRules().skipsLostIdentifiers()) {
            writer.writeVarLong(generationVersion);
        }
    }

    public void restoreHeader(ByteReader reader) {
        version = reader.readVarLong();
        evictedVersion = reader.readVarLong();
        generationVersion = context.getRules().skipsLostIdentifiers() ? reader.readVarLong() : 0;
    }

    private void addAmount(Row counter, long delta) {
        counter.add(RESERVED_AMOUNT, delta);
        if (!context.isLevel1()) {
            markUsed(counter);
        }
        context.getStateHash().add(counter.get(RowMap.KEY_COLUMN), counter.get(RESERVED_AMOUNT));
    }

    private void markUsed(Row counter) {
        counter.set(LAST_USE_MILLIS, context.getTimeMillis());
        counter.set(LAST_USE_VERSION, ++version);
    }

    private boolean hasExpiry() {
        return expiries.getFirstDeadline() <= context.getTimeMillis();
    }

    private void dropClosedWindows() {
        for (int count = 0; count < MAX_EVICTIONS_PER_REFUND && hasExpiry(); count++) {
            removeCounter(expiries.getFirstSlot());
        }
    }

    private void postponeEviction(int slot) {
        expiries.remove(slot);
        expiries.add(slot, context.getTimeMillis() + IDLE_TIMEOUT_MILLIS);
    }

    private void removeCounter(int slot) {
        long key = expiringKeys.get(slot).get(COUNTER_KEY);
        countCounter(Objects.requireNonNull(counters.findRow(key)).get(PAYER), -1);
        counters.remove(key);
        expiries.remove(slot);
        expiringKeys.freeSlot(slot);
    }

    private void countCounter(long payer, int delta) {
        Account account = ledger.findAccount(payer);
        if (account == null) {
            throw new MalformedDataException("a refund counter has payer=%d, which does not exist".formatted(payer));
        }
        counts.add(account.getParticipantId(), delta);
    }

    private static RefundTotalRecord toRecord(Row counter) {
        return new RefundTotalRecord(counter.get(RowMap.KEY_COLUMN), counter.get(PAYER), counter.get(RESERVED_AMOUNT));
    }
}
