package io.sagaledger.engine.state;

import io.sagaledger.codec.ChunkReader;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.codec.SnapshotPart;
import io.sagaledger.engine.capacity.UsageCounter;
import io.sagaledger.ledger.Account;
import io.sagaledger.ledger.Ledger;
import io.sagaledger.ledger.table.DeadlineQueue;
import io.sagaledger.ledger.table.Row;
import io.sagaledger.ledger.table.RowMap;
import io.sagaledger.ledger.table.SlotTable;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.operation.transfer.CreateRefund;
import java.util.Objects;

/**
 * The payer of refunds and the amount that they have reserved, per original transfer.
 *
 * <p>A counter is dropped only after the refund window of its original has closed, and log time never decreases, so a
 * dropped counter cannot be created again.
 */
public final class RefundCounters {
    public static final int REFUND_WINDOW_DAYS = 90;

    private static final long REFUND_WINDOW_MILLIS = REFUND_WINDOW_DAYS * 86_400_000L;
    /** Exceeds the life of the key of a refund that starts at the end of the window. */
    private static final long RETRY_PERIOD_MILLIS = 2 * 86_400_000L;

    /** More than one, so that the table shrinks while refunds continue. */
    private static final int MAX_EVICTIONS_PER_REFUND = 4;

    private static final int RESERVED_AMOUNT = 1;
    private static final int PAYER = 2;
    private static final int COLUMN_COUNT = 3;
    private static final int COUNTER_KEY = 0;
    private static final int PAGE_COUNT = 512;

    private final MachineContext context;
    private final Ledger ledger;
    private final UsageCounter counts = new UsageCounter();
    private final RowMap counters = new RowMap(COLUMN_COUNT, PAGE_COUNT);
    private final SlotTable expiringKeys = new SlotTable(1);
    private final DeadlineQueue windowEnds = new DeadlineQueue();

    public RefundCounters(MachineContext context, Ledger ledger) {
        this.context = context;
        this.ledger = ledger;
    }

    /** Returns the counters by the participant that refunded. */
    public UsageCounter getCounts() {
        return counts;
    }

    public boolean isWindowOpen(CreateRefund refund) {
        return context.getTimeMillis() < getWindowEndMillis(refund);
    }

    public boolean exceedsCapturedAmount(CreateRefund refund) {
        Row counter = counters.findRow(toKey(refund.original()));
        return (counter == null ? 0 : counter.get(RESERVED_AMOUNT)) + refund.amount() > refund.originalCapturedAmount();
    }

    /** Returns the account from which a refund of {@code original} was requested, or 0. */
    public long findPayer(TransferId original) {
        Row counter = counters.findRow(toKey(original));
        return counter == null ? 0 : counter.get(PAYER);
    }

    /** Records a refund; {@code reservedAmount} is 0 for a declined one. */
    public void recordRefund(CreateRefund refund, long reservedAmount) {
        evictClosedWindows();
        long key = toKey(refund.original());
        if (counters.findRow(key) == null) {
            countCounter(refund.account(), 1);
            int slot = expiringKeys.allocateSlot();
            expiringKeys.get(slot).set(COUNTER_KEY, key);
            windowEnds.add(slot, getWindowEndMillis(refund) + RETRY_PERIOD_MILLIS);
        }
        Row counter = counters.findOrInsert(key);
        counter.set(PAYER, refund.account());
        addAmount(counter, reservedAmount);
    }

    public void restoreAmount(TransferId original, long amount) {
        Row counter = counters.findRow(toKey(original));
        // The window can close while the refund is in flight.
        if (counter != null) {
            addAmount(counter, -amount);
        }
    }

    public SnapshotPart takeSnapshot() {
        return SnapshotPart.concatenateParts(
                counters.takeSnapshot(), expiringKeys.takeSnapshot(), windowEnds.takeSnapshot());
    }

    public void restore(ChunkReader chunks) {
        counters.restore(chunks);
        expiringKeys.restore(chunks);
        windowEnds.restore(chunks);
        counters.forEachRow(counter -> countCounter(counter.get(PAYER), 1));
    }

    private void addAmount(Row counter, long delta) {
        counter.add(RESERVED_AMOUNT, delta);
        context.getStateHash().add(counter.get(RowMap.KEY_COLUMN), counter.get(RESERVED_AMOUNT));
    }

    private void evictClosedWindows() {
        for (int count = 0;
                count < MAX_EVICTIONS_PER_REFUND && windowEnds.getFirstDeadline() <= context.getTimeMillis();
                count++) {
            int slot = windowEnds.getFirstSlot();
            long key = expiringKeys.get(slot).get(COUNTER_KEY);
            countCounter(Objects.requireNonNull(counters.findRow(key)).get(PAYER), -1);
            counters.remove(key);
            windowEnds.remove(slot);
            expiringKeys.freeSlot(slot);
        }
    }

    private void countCounter(long payer, int delta) {
        Account account = ledger.findAccount(payer);
        if (account == null) {
            throw new MalformedDataException("a refund counter has payer=%d, which does not exist".formatted(payer));
        }
        counts.add(account.getParticipantId(), delta);
    }

    private long toKey(TransferId original) {
        return original.sequence() * context.getSharding().getGroupCount() + original.shard();
    }

    private static long getWindowEndMillis(CreateRefund refund) {
        return refund.originalFinishedAtMillis() + REFUND_WINDOW_MILLIS;
    }
}
