package io.sagaledger.bench.check;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;

/** The client's own ledger: what each account must contain, given the outcomes of all keys. Thread-safe. */
public final class ExpectedBalances {
    /** Bounds on a held amount. They differ when a hold can expire while the checks run. */
    record HeldRange(long min, long max) {
        static final HeldRange NONE = new HeldRange(0, 0);

        HeldRange add(HeldRange other) {
            return new HeldRange(min + other.min, max + other.max);
        }

        boolean contains(long held) {
            return held >= min && held <= max;
        }
    }

    private final AccountRange accounts;
    /** Balance plus held amount, by account offset. */
    private final AtomicLongArray totals;
    /** Writers only ever store true, and readers start after the writers have finished. */
    private final boolean[] touched;

    private final Map<Long, HeldRange> heldByAccount = new ConcurrentHashMap<>();
    private final Set<Long> unknownAccountIds = ConcurrentHashMap.newKeySet();
    private final LongAdder initialSum = new LongAdder();
    private final LongAdder openHoldCount = new LongAdder();

    public ExpectedBalances(AccountRange accounts) {
        this.accounts = accounts;
        totals = new AtomicLongArray(accounts.count());
        touched = new boolean[accounts.count()];
    }

    /** Records an account as it is before the load. It has a held amount only if an earlier run left holds open. */
    public void setInitialBalance(long accountId, long balance, long held) {
        totals.setRelease(accounts.getOffset(accountId), balance + held);
        initialSum.add(balance + held);
        if (held != 0) {
            heldByAccount.put(accountId, new HeldRange(0, held));
        }
    }

    /** Marks the account as touched, even if {@code amount} is 0. Accounts outside the range are ignored. */
    void addToTotal(long accountId, long amount) {
        if (accounts.contains(accountId)) {
            totals.addAndGet(accounts.getOffset(accountId), amount);
            touched[accounts.getOffset(accountId)] = true;
        }
    }

    void addOpenHold(long accountId, long amount, boolean mayExpire) {
        heldByAccount.merge(accountId, new HeldRange(mayExpire ? 0 : amount, amount), HeldRange::add);
        openHoldCount.increment();
    }

    void markUnknown(long accountId) {
        unknownAccountIds.add(accountId);
    }

    boolean isKnown(long accountId) {
        return !unknownAccountIds.contains(accountId);
    }

    AccountRange getAccounts() {
        return accounts;
    }

    boolean isTouched(long accountId) {
        return touched[accounts.getOffset(accountId)];
    }

    long getTotal(long accountId) {
        return totals.get(accounts.getOffset(accountId));
    }

    HeldRange getHeld(long accountId) {
        return heldByAccount.getOrDefault(accountId, HeldRange.NONE);
    }

    HeldRange sumHeld() {
        return heldByAccount.values().stream().reduce(HeldRange.NONE, HeldRange::add);
    }

    long getInitialSum() {
        return initialSum.sum();
    }

    long getOpenHoldCount() {
        return openHoldCount.sum();
    }
}
