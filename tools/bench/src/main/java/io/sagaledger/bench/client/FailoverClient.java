package io.sagaledger.bench.client;

import io.netty.channel.EventLoop;
import io.sagaledger.bench.cluster.Node;
import io.sagaledger.bench.load.Recorder;
import io.sagaledger.client.admin.AdminClient;
import io.sagaledger.client.admin.AdminClient.Readiness;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends one principal's operations to all sites. After a 503, a 504, a disconnect or a silent connection it resends the
 * same request at another site. Confined to one event loop.
 */
public final class FailoverClient {
    /** Bounds the generator's memory when the cluster stops reading. Further operations fail without being sent. */
    private static final int MAX_OUTSTANDING_OPERATIONS = 2_000_000;
    /** Keeps an operation from cycling through refusing sites as fast as they answer. */
    private static final long MIN_ATTEMPT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    /** After a longer gap between flushes, answers may be waiting unread in the sockets. */
    private static final long MAX_FLUSH_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long TIMEOUT_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private record Retry(long dueNanos, Operation operation) {}

    private record WaitingRequest(List<? extends Operation> operations, boolean batch) {}

    private final long operationTimeoutNanos;
    private final BiConsumer<Node, Readiness> failureSink;
    private final Consumer<FailoverClient> activationListener;
    private final NodeSelector selector;
    private final Consumer<String> violationSink;
    private final HistoryFile.@Nullable Recorder history;
    private final ConnectionPool connections;
    private final Queue<Retry> retries = new PriorityQueue<>(Comparator.comparingLong(Retry::dueNanos));

    /** The retries that are due at the next flush. A retry storm has too many for a priority queue. */
    private final Queue<Operation> dueRetries = new ArrayDeque<>();

    /** The requests that wait for a connection of an exhausted pool. */
    private final Queue<WaitingRequest> waitingRequests = new ArrayDeque<>(1);

    private long lastFlushNanos;
    private long nextTimeoutCheckNanos = System.nanoTime();
    private int outstandingCount;
    private boolean active;

    /** Whether a flush has nothing to do until an operation is added or ends, or the timeouts are checked. */
    private boolean awaitsResults;

    /** After a call of {@code activationListener}, the client must be flushed until {@link #flushConnections} returns true. */
    public FailoverClient(
            EventLoop eventLoop,
            ClientContext context,
            ClientConfig config,
            BiConsumer<Node, Readiness> failureSink,
            Consumer<FailoverClient> activationListener) {
        operationTimeoutNanos = config.operationTimeout().toNanos();
        this.failureSink = failureSink;
        this.activationListener = activationListener;
        violationSink = context.violationSink();
        selector = new NodeSelector(
                context.cluster().getSites(),
                context.health(),
                Objects.requireNonNullElse(config.affinity(), new Affinity(context.homeSiteIndex(), List.of())),
                context.shards());
        HistoryFile historyFile = context.history();
        history = historyFile == null ? null : historyFile.new Recorder();
        connections = new ConnectionPool(eventLoop, context, config, new ConnectionListener());
    }

    /** Buffers the operation until the next {@link #flushConnections}. */
    public void submitOperation(Operation operation, long nowNanos) {
        if (addOutstanding(1, nowNanos)) {
            startAttempt(operation, nowNanos);
        } else {
            operation.onResult(new Result(), nowNanos);
        }
    }

    /** Like {@link #submitOperation}, as one {@code /v1/batch} request. */
    public void submitBatch(List<? extends Operation> operations, long nowNanos) {
        if (addOutstanding(operations.size(), nowNanos)) {
            startBatchAttempt(operations, nowNanos);
        } else {
            operations.forEach(operation -> operation.onResult(new Result(), nowNanos));
        }
    }

    /** Starts the retries that are due, writes buffered requests and closes connections that timed out. Returns true if nothing is outstanding. */
    public boolean flushConnections(long nowNanos) {
        if (awaitsResults && nowNanos - nextTimeoutCheckNanos < 0) {
            lastFlushNanos = nowNanos;
            return false;
        }
        startWaitingRequests(nowNanos);
        while (!retries.isEmpty() && retries.element().dueNanos() <= nowNanos) {
            dueRetries.add(retries.remove().operation());
        }
        while (!dueRetries.isEmpty()) {
            startRetry(dueRetries.remove(), nowNanos);
        }
        if (nowNanos - nextTimeoutCheckNanos >= 0) {
            nextTimeoutCheckNanos = nowNanos + TIMEOUT_CHECK_INTERVAL_NANOS;
            connections.closeExpiredConnections(nowNanos, nowNanos - lastFlushNanos > MAX_FLUSH_GAP_NANOS);
        }
        lastFlushNanos = nowNanos;
        connections.flushConnections();
        selector.rotateNodes();
        if (history != null) {
            history.flush();
        }
        active = outstandingCount > 0;
        awaitsResults = active
                && waitingRequests.isEmpty()
                && retries.isEmpty()
                && dueRetries.isEmpty()
                && !connections.hasUnflushedRequests();
        return !active;
    }

    public int getOutstandingCount() {
        return outstandingCount;
    }

    private boolean addOutstanding(int operationCount, long nowNanos) {
        if (outstandingCount >= MAX_OUTSTANDING_OPERATIONS) {
            return false;
        }
        outstandingCount += operationCount;
        awaitsResults = false;
        if (!active) {
            active = true;
            lastFlushNanos = nowNanos;
            activationListener.accept(this);
        }
        return true;
    }

    /** The lines of a failed batch request fail together, and are sent again as one request. */
    private void startRetry(Operation first, long nowNanos) {
        if (first.getMaxBatchSize() == 1) {
            startAttempt(first, nowNanos);
            return;
        }
        List<Operation> batch = new ArrayList<>(List.of(first));
        while (batch.size() < first.getMaxBatchSize()
                && !dueRetries.isEmpty()
                && dueRetries.element().getMaxBatchSize() > 1
                && dueRetries.element().lastSiteIndex == first.lastSiteIndex) {
            batch.add(dueRetries.remove());
        }
        startBatchAttempt(batch, nowNanos);
    }

    private void startAttempt(Operation operation, long nowNanos) {
        if (!waitingRequests.isEmpty() || !tryWriteOperation(operation, nowNanos)) {
            waitingRequests.add(new WaitingRequest(List.of(operation), false));
        }
    }

    private void startBatchAttempt(List<? extends Operation> operations, long nowNanos) {
        if (!waitingRequests.isEmpty() || !tryWriteBatch(operations, nowNanos)) {
            waitingRequests.add(new WaitingRequest(operations, true));
        }
    }

    private void startWaitingRequests(long nowNanos) {
        while (!waitingRequests.isEmpty()) {
            WaitingRequest request = waitingRequests.element();
            Operation first = request.operations().getFirst();
            if (nowNanos - first.getScheduledNanos() >= operationTimeoutNanos) {
                outstandingCount -= request.operations().size();
                request.operations().forEach(operation -> operation.onResult(new Result(), nowNanos));
            } else if (!(request.batch()
                    ? tryWriteBatch(request.operations(), nowNanos)
                    : tryWriteOperation(first, nowNanos))) {
                return;
            }
            waitingRequests.remove();
        }
    }

    private boolean tryWriteOperation(Operation operation, long nowNanos) {
        Connection connection = connections.acquireConnection(selectNode(operation));
        if (connection != null) {
            operation.recordAttempt(connection.getNode().siteIndex(), nowNanos);
            connection.writeOperation(operation);
        }
        return connection != null;
    }

    private boolean tryWriteBatch(List<? extends Operation> operations, long nowNanos) {
        Connection connection = connections.acquireConnection(selectNode(operations.getFirst()));
        if (connection != null) {
            operations.forEach(
                    operation -> operation.recordAttempt(connection.getNode().siteIndex(), nowNanos));
            connection.writeBatch(operations);
        }
        return connection != null;
    }

    private Node selectNode(Operation operation) {
        int pinnedSiteIndex = operation.getPinnedSiteIndex();
        Node selected = pinnedSiteIndex == Operation.ANY_SITE
                ? selector.selectNode(operation.lastSiteIndex)
                : selector.selectNodeInSite(pinnedSiteIndex);
        return selector.preferReplica(selected, operation.getRequest());
    }

    /** Returns false if the operation gets no further attempt. */
    private boolean scheduleRetry(Node node, Operation operation, Result result, long nowNanos) {
        int status = result.status;
        boolean canRetry = operation.getPinnedSiteIndex() == Operation.ANY_SITE
                && nowNanos - operation.getScheduledNanos() < operationTimeoutNanos;
        if (result.isRefusal()) {
            long delayNanos = operation.onOverloaded(result.code.isEmpty() ? "overloaded" : result.code, nowNanos);
            return canRetry
                    && delayNanos != Operation.NO_RETRY
                    && (delayNanos == 0
                            ? dueRetries.add(operation)
                            : retries.add(new Retry(nowNanos + delayNanos, operation)));
        }
        operation.mayHaveEffect |= status != Result.NO_QUORUM;
        failureSink.accept(
                node,
                status == Result.NO_RESPONSE ? AdminClient.Readiness.UNREACHABLE : AdminClient.Readiness.NOT_READY);
        if (canRetry) {
            retries.add(new Retry(operation.attemptStartNanos + MIN_ATTEMPT_INTERVAL_NANOS, operation));
        }
        return canRetry;
    }

    private final class ConnectionListener implements Connection.Listener {
        @Override
        public void onAttemptResult(Node node, Operation operation, Result result, long nowNanos) {
            awaitsResults = false;
            if (history != null) {
                history.recordAttempt(node, operation, result, nowNanos);
            }
            if (!result.isUnavailable() || !scheduleRetry(node, operation, result, nowNanos)) {
                outstandingCount--;
                operation.onResult(result, nowNanos);
            }
        }

        @Override
        public void onInvalidResult(Node node, String message) {
            violationSink.accept("node=%s sent an invalid result: %s".formatted(node.id(), message));
        }
    }
}
