package io.sagaledger.gateway.http;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;

/**
 * Divides the node's maximum number of connections among the shares of the memory budget, with one more for anonymous connections. The
 * owner of a new connection is unknown, so at the limit it replaces a connection of the share that has the most. Thread-safe.
 */
final class ConnectionShares {
    /** Bounds the search for an idle connection. */
    private static final int MAX_CANDIDATE_COUNT = 256;

    private final int maxConnectionCount;
    private final Map<Connection, Integer> shareIds = new HashMap<>();

    /** Each set is in the order of assignment. */
    private final Map<Integer, SequencedSet<Connection>> connectionsByShareId = new HashMap<>();

    ConnectionShares(int maxConnectionCount) {
        this.maxConnectionCount = maxConnectionCount;
    }

    /** Adds an anonymous connection, and may close another one. */
    synchronized void addConnection(Connection connection) {
        if (shareIds.size() >= maxConnectionCount) {
            SequencedSet<Connection> largestShare =
                    Collections.max(connectionsByShareId.values(), Comparator.comparingInt(SequencedSet::size));
            Connection evicted = largestShare.stream()
                    .limit(MAX_CANDIDATE_COUNT)
                    .filter(Connection::isIdle)
                    .findFirst()
                    .orElseGet(largestShare::getFirst);
            removeConnection(evicted);
            evicted.scheduleEviction();
        }
        addToShare(connection, RequestMemory.ANONYMOUS);
    }

    /** Has no effect on a connection that was removed. */
    synchronized void assignShare(Connection connection, int shareId) {
        if (shareIds.containsKey(connection)) {
            removeConnection(connection);
            addToShare(connection, shareId);
        }
    }

    synchronized void removeConnection(Connection connection) {
        Integer shareId = shareIds.remove(connection);
        if (shareId != null) {
            Objects.requireNonNull(connectionsByShareId.get(shareId)).remove(connection);
        }
    }

    private void addToShare(Connection connection, int shareId) {
        shareIds.put(connection, shareId);
        connectionsByShareId
                .computeIfAbsent(shareId, _ -> new LinkedHashSet<>())
                .add(connection);
    }
}
