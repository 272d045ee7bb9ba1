package io.sagaledger.shard;

import java.util.ArrayDeque;

/**
 * The new writes that wait for room in the {@link WriteWindow}. A burst waits here, where it holds no money and delays no admitted
 * saga. A long wait is an overload, during which the queue keeps only the writes that have just arrived.
 */
final class AdmissionQueue {
    /** Exceeds a takeover. */
    private static final long BURST_WAIT_NANOS = 3_000_000_000L;

    private static final long OVERLOADED_WAIT_NANOS = 100_000_000;

    /** An overload has ended after this long without a refusal. */
    private static final long RECOVERY_NANOS = 5_000_000_000L;

    /** Bounded by the gateways' limit on outstanding operations. */
    private final ArrayDeque<PendingWrite> writes = new ArrayDeque<>();

    private long overloadedUntilNanos = Long.MIN_VALUE;

    void add(PendingWrite write) {

        writes.add(write);
    }

    PendingWrite remove() {
        return writes.remove();
    }

    int size() {
        return writes.size();
    }

    void refuseOverdueWrites(long nowNanos) {

        while (!writes.isEmpty() && nowNanos - writes.element().arrivalNanos > getMaxWaitNanos(nowNanos)) {
            overloadedUntilNanos = nowNanos + RECOVERY_NANOS;
            writes.remove().callback.accept(WriteForwarder.OVERLOADED);
        }
    }

    private long getMaxWaitNanos(long nowNanos) {
        return nowNanos < overloadedUntilNanos ? OVERLOADED_WAIT_NANOS : BURST_WAIT_NANOS;
    }
}
