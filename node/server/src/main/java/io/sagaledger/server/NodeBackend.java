package io.sagaledger.server;

import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.sagaledger.gateway.Backend;
import io.sagaledger.gateway.ClusterView;
import io.sagaledger.gateway.ExtraRoute;
import io.sagaledger.gateway.MessageStreams;
import io.sagaledger.gateway.RequestChannel;
import io.sagaledger.gateway.RequestUsage;
import io.sagaledger.model.Settings;
import io.sagaledger.model.operation.audit.RecordAction;
import io.sagaledger.replica.routing.ClientSink;
import io.sagaledger.server.access.OperatorTokenExchange;
import io.sagaledger.server.adapter.LogClock;
import io.sagaledger.server.dispatch.RequestDispatcher;
import io.sagaledger.server.health.HealthMonitor;
import io.sagaledger.server.metrics.MetricRegistry;
import io.sagaledger.server.timing.Phase;
import io.sagaledger.server.timing.PhaseTimes;
import io.sagaledger.server.upgrade.ActiveFeatureLevel;
import io.sagaledger.server.usage.RequestWindow;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** The node as its gateway sees it. */
final class NodeBackend implements Backend {

    private final RequestDispatcher requests;
    private final ActiveFeatureLevel featureLevel;
    private final OperatorTokenExchange operatorTokens;
    private final Supplier<CompletableFuture<Boolean>> tokenRefresh;
    private final DeferredAuditLog auditLog;

    private final LogClock logClock;
    private final HealthMonitor health;
    private final MetricRegistry metrics;
    private final MessageStreams messageStreams;
    private final PhaseTimes phases;
    private final RequestWindow requestWindow;
    private final List<ExtraRoute> extraRoutes;

    NodeBackend(
            RequestDispatcher requests,
            ActiveFeatureLevel featureLevel,
            OperatorTokenExchange operatorTokens,
            Supplier<CompletableFuture<Boolean>> tokenRefresh,
            DeferredAuditLog auditLog,
            LogClock logClock,
            HealthMonitor health,
            MetricRegistry metrics,
            MessageStreams messageStreams,
            PhaseTimes phases,
            RequestWindow requestWindow,
            List<ExtraRoute> extraRoutes) {
        this.requests = requests;
        this.featureLevel = featureLevel;
        this.operatorTokens = operatorTokens;
        this.tokenRefresh = tokenRefresh;
        this.auditLog = auditLog;

        this.logClock = logClock;
        this.health = health;
        this.metrics = metrics;
        this.messageStreams = messageStreams;
        this.phases = phases;
        this.requestWindow = requestWindow;
        this.extraRoutes = extraRoutes;
    }

    @Override
    public int getFeatureLevel() {
        return featureLevel.getLevel();
    }

    @Override
    public RequestChannel openChannel(Executor eventLoop, ClientSink receiver) {
        return requests.openChannel(phases.timeQueue(Phase.RESPONSE, eventLoop), receiver);
    }

    @Override
    public Settings getSettings() {
        return requests.getSettings();
    }

    @Override
    public Settings getOperatorTokenExcerpt() {
        return operatorTokens.getExcerpt();
    }

    @Override
    public CompletableFuture<Boolean> refreshOperatorTokens() {
        return tokenRefresh.get();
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
        return !requests.isStopping() && health.isReady() && !health.shouldShedClients();
    }

    @Override
    public boolean isCaughtUp() {
        return !requests.isStopping() && health.isCaughtUp();
    }

    @Override
    public MetricSnapshots collectMetrics() {
        return metrics.collectMetrics();
    }

    @Override
    public Map<Integer, RequestUsage> getRequestUsages() {
        return requestWindow.getUsages();
    }

    @Override
    public MessageStreams getMessageStreams() {
        return messageStreams;
    }

    @Override
    public List<ExtraRoute> getExtraRoutes() {
        return extraRoutes;
    }

    @Override
    public void recordActionLater(RecordAction action) {
        auditLog.addAction(action);
    }
}
