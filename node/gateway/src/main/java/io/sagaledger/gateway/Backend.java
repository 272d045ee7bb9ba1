package io.sagaledger.gateway;

import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.replica.machine.Principal;
import java.util.List;
import java.util.function.Consumer;

/** The node behind a gateway. Every method is called from any event loop and must not block. */
public interface Backend {
    Response.Problem OVERLOADED =
            new Response.Problem(ErrorCode.OVERLOADED, "The site is overloaded. The request had no effect.");

    /**
     * Routes {@code request} to its shard, with failover and a timeout. Calls {@code callback} exactly once, on any
     * thread. The request may stay queued until {@link #flushRequests}.
     */
    void submitRequest(Principal principal, Request request, Consumer<Response> callback);

    /** Ends a burst of {@link #submitRequest} calls of the calling thread. */
    void flushRequests();

    /** Returns the present interval between the backend's batches of responses, which grows with its load. */
    long getBatchIntervalNanos();

    /** Returns the newest settings that this node has applied. Called for every request. */
    Settings getSettings();

    ClusterView getClusterView();

    /** Returns this node's estimate of the present log time. */
    long getLogTimeMillis();

    /** Returns whether this node is worth sending requests to. */
    boolean isReady();

    /** Returns whether this node is ready and can serve every shard. */
    boolean isCaughtUp();

    /** Returns the node's metrics, to which the gateway adds its own. */
    MetricSnapshots collectMetrics();

    /** Returns the routes to serve besides the ledger API. Called once, at the start. */
    List<ExtraRoute> getExtraRoutes();
}
