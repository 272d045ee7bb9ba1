package io.sagaledger.consensus;

import java.util.BitSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** The services that all replicas of a node share. */
final class NodeContext {
    final ConsensusConfig config;
    final int site;
    final ConsensusListener listener;
    final NodeTime time;
    final WalAppender wal;
    final ConsensusLinks links;

    /** The groups whose replica has had input since its last {@link RaftReplica#flushOutput}. */
    final BitSet unflushedGroups = new BitSet();

    final ClusterClock clusterClock;
    final SplittableRandom random;
    private Set<Integer> drainedNodes = Set.of();
    private boolean stopping;
    private Health processHealth = Health.HEALTHY;

    /** The number of local replicas at the last tick, at least 1. */
    int groupCount = 1;

    /** The last time at which a replica needed its timers at every tick. */
    long unsteadyNanos;

    PlannedRecovery plannedRecovery = PlannedRecovery.NONE;

    /** See {@link ConsensusNode#setTailHandler}. */
    Consumer<AbandonedTail> tailHandler = _ -> {};

    NodeContext(ConsensusConfig config, ConsensusPorts ports) {
        this.config = config;
        site = NodeIds.getSite(config.nodeId());
        listener = ports.listener();
        time = new NodeTime(ports.clock());
        wal = new WalAppender(ports.wal(), time);
        links = new ConsensusLinks(config, time, ports);
        clusterClock = new ClusterClock(site, time, listener);
        random = new SplittableRandom(config.bootNonce());
    }

    void setDrained(Set<Integer> nodes) {
        drainedNodes = Set.copyOf(nodes);
    }

    void markUnsteady() {
        unsteadyNanos = time.getNanos();
    }

    void markStopping() {
        stopping = true;
    }

    void setProcessHealth(Health health) {
        processHealth = health;
    }

    boolean isDrained(int node) {
        return drainedNodes.contains(node);
    }

    /** Returns the state that all local replicas share. */
    Health getHealth() {
        if (wal.isStalled()) {
            return Health.DISK_STALLED;
        }
        if (links.isNodeDegraded()) {
            return Health.selectWorse(processHealth, Health.DEGRADED);
        }
        return Health.selectWorse(
                processHealth, stopping || isDrained(config.nodeId()) ? Health.DRAINED : Health.HEALTHY);
    }
}
