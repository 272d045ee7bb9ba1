package io.sagaledger.replica.admission;

import java.util.ArrayDeque;

/**
 * The new writes that wait for capacity in the {@link WriteWindow}. A burst, such as a large batch, waits here, where it holds no state
 * and delays no admitted work. When the wait grows long, further writes are refused on arrival and the queued ones are still served.
 */
final class AdmissionQueue {
    /** Exceeds a takeover. */
    private static final long BURST_WAIT_NANOS = 2_000_000_000L;

    private static final long OVERLOADED_WAIT_NANOS = 100_000_000;
    private static final long TIMEOUT_NANOS = 10_000_000_000L;

    /** An overload has ended after this long without a refusal. */
    private static final long RECOVERY_NANOS = 5_000_000_000L;

    /** Bounded by the gateways' limit on outstanding operations. */
    private final ArrayDeque<PendingWrite> writes = new ArrayDeque<>();

    private long overloadedUntilNanos = Long.MIN_VALUE;

    void addOrRefuse(PendingWrite write, long nowNanos) {
        if (getWaitNanos(nowNanos) > (nowNanos < overloadedUntilNanos ? OVERLOADED_WAIT_NANOS : BURST_WAIT_NANOS)) {
            overloadedUntilNanos = nowNanos + RECOVERY_NANOS;
            write.callback.accept(WriteForwarder.OVERLOADED);
        } else {
            writes.add(write);
        }
    }

    /** Removes the oldest write, whose commit timeout then starts. */
    PendingWrite admitWrite(long nowNanos) {
        PendingWrite write = writes.remove();
        write.timerStartNanos = nowNanos;
        return write;
    }

    int size() {
        return writes.size();
    }

    void expireWrites(long nowNanos) {
        while (getWaitNanos(nowNanos) > TIMEOUT_NANOS) {
            writes.remove().callback.accept(WriteForwarder.OVERLOADED);
        }
    }

    private long getWaitNanos(long nowNanos) {
        return writes.isEmpty() ? 0 : nowNanos - writes.element().timerStartNanos;
    }
}
