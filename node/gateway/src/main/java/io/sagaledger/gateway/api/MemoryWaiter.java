package io.sagaledger.gateway.api;

import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import io.sagaledger.gateway.http.RequestMemory;
import io.sagaledger.gateway.json.ApiException;
import io.sagaledger.gateway.operation.ParticipantQueue;
import io.sagaledger.memory.MemoryBudget;
import io.sagaledger.model.ErrorCode;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Retries work that found no room in the memory budget. It polls, because any thread may release the memory. */
final class MemoryWaiter {
    private static final long MIN_DELAY_MILLIS = 2;
    private static final long MAX_DELAY_MILLIS = 200;

    /** Batches that start to wait leave this fraction of the budget to decisions, which free memory, and new work leaves twice as much. */
    private static final int RESERVE_DIVISOR = 64;

    private final EventExecutor eventLoop;
    private final MemoryBudget budget;
    private final Runnable retryAction;
    private final ParticipantQueue participant;
    private final RequestMemory memory;
    private final boolean countsBytes;
    private @Nullable Future<?> timer;
    private long delayMillis = MIN_DELAY_MILLIS;

    /** What the request holds while it waits, or 0. */
    private long waitingBytes;

    /** {@code countsBytes} is false for a large batch that has started, whose lines wait most of the time while it advances. */
    MemoryWaiter(
            LoopContext context,
            Runnable retryAction,
            ParticipantQueue participant,
            RequestMemory memory,
            boolean countsBytes) {
        this.countsBytes = countsBytes;
        eventLoop = context.eventLoop();
        budget = context.gateway().config().memoryBudget();
        this.retryAction = retryAction;
        this.participant = participant;
        this.memory = memory;
    }

    /** Returns whether another batch may wait. Those that wait take at most half of the share, because only the others free memory. */
    boolean hasRoomToWait() {
        return 2 * participant.getWaitingBatchBytes() < memory.getReservation().getShareBytes();
    }

    boolean hasRoomForDecisions() {
        return hasRoomBesideReserves(0, 1);
    }

    boolean hasRoomForNewWork(long byteCount) {
        return hasRoomBesideReserves(byteCount, 2);
    }

    /** A batch's body is read only while two of the largest results fit. */
    private boolean hasRoomBesideReserves(long byteCount, int reserveCount) {
        return memory.getReservation()
                .hasRoom(byteCount
                        + 2 * ResultSize.MAX_BYTES
                        + reserveCount * budget.getCapacityBytes() / RESERVE_DIVISOR);
    }

    /** Returns the answer to a request that cannot wait. */
    static ApiException createRefusal() {
        return ApiException.of(
                ErrorCode.OVERLOADED,
                "the caller's requests and unread results exceed its share of this node's memory; the request had no effect");
    }

    /** Runs the action once, after a delay that doubles until {@link #resetDelay}. */
    void scheduleRetry() {
        if (timer == null) {
            setWaitingBytes(countsBytes ? memory.getRetainedBytes() : 0);
            timer = eventLoop.schedule(this::runRetry, delayMillis, TimeUnit.MILLISECONDS);
            delayMillis = Math.min(2 * delayMillis, MAX_DELAY_MILLIS);
        }
    }

    void resetDelay() {
        delayMillis = MIN_DELAY_MILLIS;
        setWaitingBytes(0);
    }

    private void setWaitingBytes(long byteCount) {
        if (byteCount != waitingBytes) {
            participant.addWaitingBatchBytes(byteCount - waitingBytes);
            waitingBytes = byteCount;
        }
    }

    void cancelRetry() {
        setWaitingBytes(0);
        if (timer != null) {
            timer.cancel(false);
        }
    }

    private void runRetry() {
        timer = null;
        retryAction.run();
    }
}
