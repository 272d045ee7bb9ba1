package io.sagaledger.gateway;

import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.operation.audit.RecordAction;
import io.sagaledger.replica.routing.ClientSink;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The node behind a gateway. Every method is called from any event loop and must not block. */
public interface Backend {
    Response.Problem OVERLOADED =
            new Response.Problem(ErrorCode.OVERLOADED, "The site is overloaded. The request had no effect.");

    /** Returns a new channel whose responses {@code receiver} gets on {@code eventLoop}. Called once per event loop, at the start. */
    RequestChannel openChannel(Executor eventLoop, ClientSink receiver);

    /** Returns the newest settings that this node has applied. Called for every request. */
    Settings getSettings();

    /** Returns settings of which only the version and the operator tokens count. They can be newer than {@link #getSettings}. */
    default Settings getOperatorTokenExcerpt() {
        return getSettings();
    }

    /** Updates {@link #getOperatorTokenExcerpt} from the connected nodes, and returns whether those span a majority of sites. */
    default CompletableFuture<Boolean> refreshOperatorTokens() {
        return CompletableFuture.completedFuture(true);
    }

    /** Returns the highest feature level that this node knows its cluster to use. */
    default int getFeatureLevel() {
        return getSettings().featureLevel();
    }

    ClusterView getClusterView();

    /** Returns this node's estimate of the present log time. */
    long getLogTimeMillis();

    /** Returns the monotonic time by which the participants' queues drain. */
    default long getNanoTime() {
        return System.nanoTime();
    }

    /** Returns whether this node is worth sending requests to. */
    boolean isReady();

    /** Returns whether this node is ready and can serve every shard. */
    boolean isCaughtUp();

    /** Returns the node's metrics, to which the gateway adds its own. */
    MetricSnapshots collectMetrics();

    /** Returns the recent requests in the cluster by participant id. */
    default Map<Integer, RequestUsage> getRequestUsages() {
        return Map.of();
    }

    /** Returns null if this node relays no messages. Called once per stream or acknowledgement. */
    default @Nullable MessageStreams getMessageStreams() {
        return null;
    }

    /** Returns the routes to serve besides the ledger API. Called once, at the start. */
    List<ExtraRoute> getExtraRoutes();

    /** Adds {@code action} to the audit log once the cluster has a quorum. Does not block. */
    void recordActionLater(RecordAction action);
}
