package io.sagaledger.gateway.operation;

import io.sagaledger.gateway.http.Exchange;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;

/**
 * Bounds the shard requests of one participant's operations that read many shards at once. Admission counts such an operation as one
 * read, so a batch of them would otherwise fill the workers' queues before its cost is charged. The tokens that have waiting
 * operations are served round-robin, and so are the HTTP requests of each, so that none waits for a whole batch or for all requests of
 * another token. Confined to one event loop.
 */
final class FanOutQueue {
    private static final int MAX_REQUEST_COUNT = 2_048;

    /** Limits the operations to half of a participant's share of the cuts that a replica keeps open. */
    private static final int MIN_OPERATION_REQUEST_COUNT = 8;

    private record Waiter(int requestCount, Runnable task) {}

    /** Both levels are in the order of service. No value is empty. */
    private final SequencedMap<Integer, SequencedMap<Exchange, ArrayDeque<Waiter>>> exchangesByTokenId =
            new LinkedHashMap<>();

    private int waiterCount;
    private int usedRequestCount;
    private boolean starting;

    /** Runs {@code task} once {@code requestCount} requests fit. Its start must lead to one {@link #releaseRequests}. */
    void reserveRequests(int tokenId, Exchange exchange, int requestCount, Runnable task) {
        waiterCount++;
        exchangesByTokenId
                .computeIfAbsent(tokenId, _ -> new LinkedHashMap<>())
                .computeIfAbsent(exchange, _ -> new ArrayDeque<>(1))
                .add(new Waiter(getWeight(requestCount), task));
        startWaiters();
    }

    /** Removes {@code task}, which must not have started. */
    void cancelReservation(int tokenId, Exchange exchange, Runnable task) {
        waiterCount--;
        var waitersByExchange = Objects.requireNonNull(exchangesByTokenId.get(tokenId));
        waitersByExchange.computeIfPresent(exchange, (_, waiters) -> {
            waiters.remove(waiters.stream()
                    .filter(waiter -> waiter.task().equals(task))
                    .findFirst()
                    .orElseThrow());
            return waiters.isEmpty() ? null : waiters;
        });
        if (waitersByExchange.isEmpty()) {
            exchangesByTokenId.remove(tokenId);
        }
        startWaiters();
    }

    /** Returns the number of all waiters, or 0 if {@code exchange} has none, so that every batch can enter the queue. */
    int getWaiterCount(int tokenId, Exchange exchange) {
        var waitersByExchange = exchangesByTokenId.get(tokenId);
        return waitersByExchange != null && waitersByExchange.containsKey(exchange) ? waiterCount : 0;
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
            while (waiterCount > 0 && usedRequestCount + getNextWaiter().requestCount() <= MAX_REQUEST_COUNT) {
                Waiter waiter = removeNextWaiter();
                waiterCount--;
                usedRequestCount += waiter.requestCount();
                waiter.task().run();
            }
        } finally {
            starting = false;
        }
    }

    private Waiter getNextWaiter() {
        return exchangesByTokenId
                .firstEntry()
                .getValue()
                .firstEntry()
                .getValue()
                .element();
    }

    private Waiter removeNextWaiter() {
        var token = exchangesByTokenId.pollFirstEntry();
        var exchange = token.getValue().pollFirstEntry();
        Waiter waiter = exchange.getValue().remove();
        if (!exchange.getValue().isEmpty()) {
            token.getValue().putLast(exchange.getKey(), exchange.getValue());
        }
        if (!token.getValue().isEmpty()) {
            exchangesByTokenId.putLast(token.getKey(), token.getValue());
        }
        return waiter;
    }
}
