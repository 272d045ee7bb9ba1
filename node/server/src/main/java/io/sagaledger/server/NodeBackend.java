package io.sagaledger.server;

import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.sagaledger.gateway.Backend;
import io.sagaledger.gateway.ClusterView;
import io.sagaledger.gateway.ExtraRoute;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.server.adapter.LogClock;
import io.sagaledger.server.admission.RequestDispatcher;
import io.sagaledger.server.health.HealthMonitor;
import io.sagaledger.server.metrics.NodeMetrics;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** The node as its gateway sees it. */
final class NodeBackend implements Backend {
    private static final Response STOPPING =
            new Response.Problem(ErrorCode.NO_QUORUM, "The node is shutting down. The request had no effect.");

    private final RequestDispatcher requests;
    private final LongSupplier batchIntervalNanos;
    private final LogClock logClock;
    private final HealthMonitor health;
    private final NodeMetrics metrics;
    private final List<ExtraRoute> extraRoutes;
    private final LongAdder submittedCount = new LongAdder();
    private final LongAdder answeredCount = new LongAdder();
    private volatile boolean stopping;

    NodeBackend(
            RequestDispatcher requests,
            LongSupplier batchIntervalNanos,
            LogClock logClock,
            HealthMonitor health,
            NodeMetrics metrics,
            List<ExtraRoute> extraRoutes) {
        this.requests = requests;
        this.batchIntervalNanos = batchIntervalNanos;
        this.logClock = logClock;
        this.health = health;
        this.metrics = metrics;
        this.extraRoutes = extraRoutes;
    }

    /** Fails the readiness probe and refuses all further requests, so that clients move to another node. */
    void refuseNewRequests() {
        stopping = true;
    }

    boolean hasOpenRequests() {
        return answeredCount.sum() != submittedCount.sum();
    }

    @Override
    public void submitRequest(Principal principal, Request request, Consumer<Response> callback) {
        if (stopping) {
            callback.accept(STOPPING);
            return;
        }
        submittedCount.increment();
        requests.submitRequest(principal, request, response -> {
            callback.accept(response);
            answeredCount.increment();
        });
    }

    @Override
    public void flushRequests() {
        requests.wakeWorkers();
    }

    @Override
    public long getBatchIntervalNanos() {
        return batchIntervalNanos.getAsLong();
    }

    @Override
    public Settings getSettings() {
        return requests.getSettings();
    }

    @Override
    public long getLogTimeMillis() {
        return logClock.getTimeMillis();
    }

    @Override
    public ClusterView getClusterView() {
        return health.getClusterView();
    }

    @Override
    public boolean isReady() {
        return !stopping && health.isReady();
    }

    @Override
    public boolean isCaughtUp() {
        return !stopping && health.isCaughtUp();
    }

    @Override
    public MetricSnapshots collectMetrics() {
        return metrics.collectMetrics();
    }

    @Override
    public List<ExtraRoute> getExtraRoutes() {
        return extraRoutes;
    }
}
