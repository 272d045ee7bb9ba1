package io.sagaledger.gateway.operation;

import io.sagaledger.gateway.http.Exchange;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Bounds the shard requests of one participant's operations that read many shards at once. Admission counts such an operation as one
 * read, so a batch of them would otherwise fill the workers' queues before its cost is charged. The HTTP requests that have
 * waiting operations are served round-robin, so that none waits for a whole batch. Confined to one event loop.
 */
final class FanOutQueue {
    private static final int MAX_REQUEST_COUNT = 2_048;

    /** Limits the operations to half of a participant's share of the cuts that a replica keeps open. */
    private static final int MIN_OPERATION_REQUEST_COUNT = 8;

    private record Waiter(int requestCount, Runnable task) {}

    /** In the order of service. No value is empty. */
    private final SequencedMap<Exchange, ArrayDeque<Waiter>> waitersByExchange = new LinkedHashMap<>();

    private int waiterCount;
    private int usedRequestCount;
    private boolean starting;

    /** Runs {@code task} once {@code requestCount} requests fit. Its start must lead to one {@link #releaseRequests}. */
    void reserveRequests(Exchange exchange, int requestCount, Runnable task) {
        waiterCount++;
        waitersByExchange
                .computeIfAbsent(exchange, _ -> new ArrayDeque<>(1))
                .add(new Waiter(getWeight(requestCount), task));
        startWaiters();
    }

    /** Removes {@code task}, which must not have started. */
    void cancelReservation(Exchange exchange, Runnable task) {
        waiterCount--;
        waitersByExchange.computeIfPresent(exchange, (_, waiters) -> {
            waiters.remove(waiters.stream()
                    .filter(waiter -> waiter.task().equals(task))
                    .findFirst()
                    .orElseThrow());
            return waiters.isEmpty() ? null : waiters;
        });
        startWaiters();
    }

    /** Returns the number of all waiters, or 0 if {@code exchange} has none, so that every batch can enter the queue. */
    int getWaiterCount(Exchange exchange) {
        return waitersByExchange.containsKey(exchange) ? waiterCount : 0;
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
            while (!waitersByExchange.isEmpty()
                    && usedRequestCount
                                    + waitersByExchange
                                            .firstEntry()
                                            .getValue()
                                            .element()
                                            .requestCount()
                            <= MAX_REQUEST_COUNT) {
                var entry = waitersByExchange.pollFirstEntry();
                Waiter waiter = entry.getValue().remove();
                if (!entry.getValue().isEmpty()) {
                    waitersByExchange.putLast(entry.getKey(), entry.getValue());
                }
                waiterCount--;
                usedRequestCount += waiter.requestCount();
                waiter.task().run();
            }
        } finally {
            starting = false;
        }
    }
}
