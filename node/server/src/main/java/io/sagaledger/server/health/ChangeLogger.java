package io.sagaledger.server.health;

import io.sagaledger.consensus.Health;
import io.sagaledger.consensus.LocalDelay;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.gateway.ClusterView;
import io.sagaledger.model.SagaStatistics;
import io.sagaledger.replica.ShardStatus;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Logs the changes between successive health samples that explain an outage, a takeover or a recovery. */
public final class ChangeLogger {
    private static final Logger LOG = LoggerFactory.getLogger(ChangeLogger.class);

    private final HealthMonitor health;
    private final Map<Integer, ShardStatus> previousByShard = new HashMap<>();
    private boolean hadQuorum;
    private boolean wasReady;
    private boolean wasStraggler;
    private Health previousHealth = Health.ISOLATED;

    public ChangeLogger(HealthMonitor health) {
        this.health = health;
    }

    public void logChanges() {
        ClusterView view = health.getClusterView();
        if (view.hasQuorum() != hadQuorum) {
            hadQuorum = view.hasQuorum();
            LOG.info(hadQuorum ? "A majority of sites is reachable" : "No majority of sites is reachable");
        }
        for (ShardStatus status : health.getReplicaStatuses()) {
            ShardStatus previous = previousByShard.put(status.shard(), status);
            if (previous != null) {
                logReplicaChanges(previous, status);
            }
        }
        if (health.getHealth() != previousHealth) {
            previousHealth = health.getHealth();
            LOG.atLevel(previousHealth.canServe() ? Level.INFO : Level.WARN)
                    .log("The node has health={}", previousHealth.getLabel());
        }
        LocalDelay delay = health.getLocalDelay();
        if (delay.straggler() != wasStraggler) {
            wasStraggler = !wasStraggler;
            LOG.atLevel(wasStraggler ? Level.WARN : Level.INFO)
                    .log(
                            "The node is {} than its peers: pause_ms={} delay_ms={} peer_delay_ms={} sheds_clients={}",
                            wasStraggler ? "slower" : "no longer slower",
                            delay.pauseMillis(),
                            delay.totalMillis(),
                            delay.peerMillis(),
                            health.shouldShedClients());
        }
        if (health.isReady() != wasReady) {
            wasReady = !wasReady;
            LOG.info(wasReady ? "The node is ready" : "The node is not ready");
        }
    }

    private static void logReplicaChanges(ShardStatus previous, ShardStatus current) {
        int shard = current.shard();
        SagaStatistics sagas = SagaStatistics.of(current);
        if (current.recovering() != previous.recovering()) {
            LOG.info("shard={} {}", shard, current.recovering() ? "is recovering from its peers" : "has recovered");
        }
        if (current.ownerSite() == NodeIds.NONE) {
            if (previous.ownerSite() != NodeIds.NONE) {
                LOG.info(
                        "shard={} lost owner={} epoch={}",
                        shard,
                        NodeIds.formatSite(previous.ownerSite()),
                        previous.epoch());
            }
        } else if (current.epoch() != previous.epoch() || previous.ownerSite() == NodeIds.NONE) {
            LOG.info(
                    "shard={} has owner={} epoch={} in_flight={} inherited={}",
                    shard,
                    NodeIds.formatSite(current.ownerSite()),
                    current.epoch(),
                    sagas.inFlight(),
                    sagas.inherited());
        }
        if (SagaStatistics.of(previous).inherited() > 0 && sagas.inherited() == 0) {
            LOG.info(
                    "shard={} finished its inherited sagas, epoch={} fenced_decisions={}",
                    shard,
                    current.epoch(),
                    sagas.fencedDecisions());
        }
    }
}
