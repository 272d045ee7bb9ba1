package io.sagaledger.server.metrics;

import io.prometheus.metrics.model.snapshots.Labels;
import io.sagaledger.consensus.Health;
import io.sagaledger.server.health.BackgroundAudit;
import io.sagaledger.server.health.HealthMonitor;
import io.sagaledger.server.health.RecoveryMonitor;
import io.sagaledger.server.tls.TlsReloader;
import java.util.Arrays;
import java.util.stream.Collectors;

/** The metrics of readiness, recovery, clocks, audits and certificates. */
public final class HealthMetrics {
    private HealthMetrics() {}

    public static void registerHealth(MetricRegistry registry, HealthMonitor health) {
        registry.addGauge("ready", "1 if the node should get requests", () -> health.isReady() ? 1 : 0);
        registry.addLabelledGauge("health", "1 for the worst state of the node and its replicas", () -> {
            Health current = health.getHealth();
            return Arrays.stream(Health.values())
                    .collect(Collectors.toMap(
                            state -> Labels.of("state", state.getLabel()), state -> state == current ? 1 : 0));
        });
        registry.addGauge(
                "pause_seconds",
                "The pause of the consensus thread that most quarters of the last 2 s had",
                () -> health.getLocalDelay().pauseMillis() / 1e3);
        registry.addGauge(
                "local_delay_seconds",
                "Like pause_seconds, or the time from a commit to its apply if that is longer",
                () -> health.getLocalDelay().totalMillis() / 1e3);
        registry.addGauge("caught_up", "1 if the node can serve every shard", () -> health.isCaughtUp() ? 1 : 0);
        registry.addGauge(
                "has_quorum",
                "1 if the node reaches a majority of sites",
                () -> health.getClusterView().hasQuorum() ? 1 : 0);
        registry.addGauge(
                "unreachable_nodes",
                "Nodes to which this node has no connection",
                () -> health.getClusterView().nodes().stream()
                        .filter(node -> !node.reachable())
                        .count());
    }

    public static void registerRecovery(MetricRegistry registry, RecoveryMonitor recovery) {
        registry.addGauge(
                "blocked_shards",
                "Replicas whose recovery waits for absent sites or the operator",
                () -> recovery.getSample().blockedShards().size());
        registry.addGauge(
                "generation",
                "Id of the newest generation of any local replica",
                () -> recovery.getSample().generation());
        registry.addGauge(
                "set_aside_replicas",
                "Directories with committed entries that a newer generation lacks",
                recovery::countSetAsideReplicas);
        registry.addGauge(
                "abandoned_tails",
                "Files with the last entries of a log that a newer generation lacks",
                recovery::countAbandonedTails);
        registry.addGauge(
                "clock_error_seconds",
                "This host's clock minus the majority's",
                () -> recovery.getSample().clock().localErrorMillis() / 1e3);
        registry.addGauge(
                "log_time_lead_seconds",
                "How far log time is ahead of the majority's clocks",
                () -> recovery.getSample().clock().logLeadMillis() / 1e3);
    }

    public static void registerAudit(MetricRegistry registry, BackgroundAudit audit) {
        registry.addCounter("audits", "Background audits finished by this node", audit::getAuditCount);
        registry.addGauge(
                "audit_mismatched_currencies",
                "Currencies whose totals differed in the latest audit of this node",
                audit::getMismatchedCurrencyCount);
        registry.addCounter(
                "audit_mismatches",
                "Audited totals where balances plus holds differ from issued",
                audit::getMismatchCount);
    }

    public static void registerTls(MetricRegistry registry, TlsReloader tls) {
        registry.addLabelledGauge(
                "certificate_expiry_timestamp_seconds",
                "Unix time at which a loaded certificate expires",
                () -> tls.getStatus().expiryTimes().entrySet().stream()
                        .collect(Collectors.toMap(
                                expiry -> Labels.of("certificate", expiry.getKey()),
                                expiry -> expiry.getValue().getEpochSecond())));
        registry.addGauge(
                "certificate_reload_failing",
                "1 while the node refuses the content of its TLS files",
                () -> tls.findReloadError().isPresent() ? 1 : 0);
    }
}
