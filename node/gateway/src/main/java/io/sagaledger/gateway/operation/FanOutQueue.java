package io.sagaledger.gateway.operation;

import java.util.ArrayDeque;

/**
 * Bounds the shard requests of one participant's operations that read many shards at once. Admission counts such an operation as one
 * read, so a batch of them would otherwise fill the workers' queues before its cost is charged. Confined to one event loop.
 */
final class FanOutQueue {
    private static final int MAX_REQUEST_COUNT = 2_048;

    /** Limits the operations to half of a participant's share of the cuts that a replica keeps open. */
    private static final int MIN_OPERATION_REQUEST_COUNT = 8;

    private record Waiter(int requestCount, Runnable task) {}

    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>(0);
    private int usedRequestCount;
    private boolean starting;

    /** Runs {@code task} in arrival order, once {@code requestCount} requests fit. It must lead to one {@link #releaseRequests}. */
    void reserveRequests(int requestCount, Runnable task) {
        waiters.add(new Waiter(getWeight(requestCount), task));
        startWaiters();
    }

    void releaseRequests(int requestCount) {
        usedRequestCount -= getWeight(requestCount);
        startWaiters();
    }

    private static int getWeight(int requestCount) {
        return Math.clamp(requestCount, MIN_OPERATION_REQUEST_COUNT, MAX_REQUEST_COUNT);
    }

    /** A task can end at once, which must not nest a call for each waiter. */
    private void startWaiters() {
        if (starting) {
            return;
        }
        starting = true;
        try {
            while (!waiters.isEmpty() && usedRequestCount + waiters.element().requestCount() <= MAX_REQUEST_COUNT) {
                Waiter waiter = waiters.remove();
                usedRequestCount += waiter.requestCount();
                waiter.task().run();
            }
        } finally {
            starting = false;
        }
    }
}
