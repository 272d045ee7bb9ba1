package io.sagaledger.server.metrics;

import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.Unit;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.model.SagaStatistics;
import io.sagaledger.replica.ShardStatus;
import io.sagaledger.server.health.HealthMonitor;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The metrics that have one series per local replica. */
public final class ReplicaMetrics {
    private final MetricRegistry registry;
    private final HealthMonitor health;
    private final LongSupplier logClock;

    public ReplicaMetrics(MetricRegistry registry, HealthMonitor health, LongSupplier logClock) {
        this.registry = registry;
        this.health = health;
        this.logClock = logClock;
    }

    public void registerMetrics() {
        addGauge(
                "shard_owned",
                "1 if this replica owns the shard",
                status -> status.lease() && status.ownerSite() == NodeIds.getSite(status.node()) ? 1 : 0);
        addGauge("shard_epoch", "Current ownership epoch", ShardStatus::epoch);
        addGauge("shard_lag_entries", "Committed entries not yet applied", ShardStatus::lag);
        addGauge(
                "shard_serving", "1 if the replica is current and answers clients", status -> status.serving() ? 1 : 0);
        addGauge("shard_recovering", "1 while the replica recovers from peers", status -> status.recovering() ? 1 : 0);
        registerSagas();
        addControlGauge("window_open", "Id of the open settlement window", SagaStatistics::openWindow);
        addControlGauge(
                "window_closing_seconds",
                "Time since the cutoff of the oldest settlement window that is closing",
                statistics -> getSecondsSince(statistics.closingSinceMillis()));
    }

    private void registerSagas() {
        addGauge("accounts", "Accounts", status -> SagaStatistics.of(status).accounts());
        addGauge(
                "sagas_in_flight",
                "Sagas that are not terminal",
                status -> SagaStatistics.of(status).inFlight());
        addGauge(
                "sagas_approving",
                "Sagas that await a verdict",
                status -> SagaStatistics.of(status).approving());
        addGauge(
                "sagas_held",
                "Holds and recalls that await a decision",
                status -> SagaStatistics.of(status).held());
        addGauge(
                "recalls_open",
                "Recalls that have not ended",
                status -> SagaStatistics.of(status).recalls());
        addGauge(
                "sagas_inherited",
                "Active sagas begun under an earlier epoch",
                status -> SagaStatistics.of(status).inherited());
        addGauge(
                "oldest_active_saga_seconds",
                "Age of the oldest approving or crediting saga",
                status -> getSecondsSince(SagaStatistics.of(status).oldestActiveMillis()));
        addGauge(
                "hold_overdue_seconds",
                "Time since the earliest deadline of an open hold",
                status -> getSecondsSince(SagaStatistics.of(status).nextDeadlineMillis()));
        addCounter(
                "sagas_completed",
                "Completed sagas",
                status -> SagaStatistics.of(status).completed());
        addCounter(
                "sagas_compensated",
                "Compensated sagas",
                status -> SagaStatistics.of(status).compensated());
        addCounter(
                "fenced_decisions",
                "Decisions rejected for a stale epoch",
                status -> SagaStatistics.of(status).fencedDecisions());
        addGauge("aliases", "Aliases", status -> SagaStatistics.of(status).aliases());
        addCounter(
                "stale_alias_attestations",
                "Attempts of transfers whose alias had to be resolved again",
                status -> SagaStatistics.of(status).staleAliasAttestations());
        addCounter(
                "duplicate_transactions",
                "Transfers that were declined as duplicate_transaction",
                status -> SagaStatistics.of(status).duplicateTransactions());
        addCounter(
                "overdue_claims",
                "Transfers that waited 1 s for the claim of their transaction id",
                status -> SagaStatistics.of(status).overdueClaims());
    }

    /** Returns 0 for a time in the future and for 0, which stands for no time. The host's clock can differ from log time by any amount. */
    private double getSecondsSince(long logTimeMillis) {
        return logTimeMillis == 0 ? 0 : Unit.millisToSeconds(Math.max(0, logClock.getAsLong() - logTimeMillis));
    }

    private void addGauge(String name, String help, Function<ShardStatus, Number> value) {
        registry.addLabelledGauge(name, help, () -> collectValues(value));
    }

    /** Only the control shard lists the windows. */
    private void addControlGauge(String name, String help, Function<SagaStatistics, Number> value) {
        registry.addLabelledGauge(
                name,
                help,
                () -> collectValues(
                        status -> SagaStatistics.of(status).openWindow() > 0, value.compose(SagaStatistics::of)));
    }

    private void addCounter(String name, String help, Function<ShardStatus, Number> value) {
        registry.addLabelledCounter(name, help, () -> collectValues(value));
    }

    private Map<Labels, Number> collectValues(Function<ShardStatus, Number> value) {
        return collectValues(_ -> true, value);
    }

    private Map<Labels, Number> collectValues(Predicate<ShardStatus> filter, Function<ShardStatus, Number> value) {
        return health.getReplicaStatuses().stream()
                .filter(filter)
                .collect(Collectors.toMap(status -> Labels.of("shard", Integer.toString(status.shard())), value));
    }
}
