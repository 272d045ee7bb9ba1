package io.sagaledger.server.adapter;

import io.sagaledger.consensus.ConsensusListener;
import io.sagaledger.consensus.GroupStatus;
import io.sagaledger.consensus.LogEntry;
import io.sagaledger.replica.Topology;
import io.sagaledger.replica.host.ShardHost;
import io.sagaledger.server.thread.Mailbox;
import io.sagaledger.server.timing.EntryTimer;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;

/** Carries the output of consensus to the worker of each shard. A shard's worker does not depend on its placement. */
public final class QueuedConsensusListener implements ConsensusListener {
    private final Topology topology;
    private final LogClock logClock;
    private final EntryTimer entries;
    private final List<? extends Mailbox<ShardHost>> workers;
    private final AtomicReferenceArray<GroupStatus> latestStatuses;

    public QueuedConsensusListener(
            Topology topology, List<? extends Mailbox<ShardHost>> workers, LogClock logClock, EntryTimer entries) {
        this.entries = entries;
        this.topology = topology;
        this.logClock = logClock;
        this.workers = workers;
        latestStatuses = new AtomicReferenceArray<>(topology.sharding().getGroupCount());
    }

    @Override
    public void onCommitted(int group, LogEntry entry) {
        if (!entries.recordCommit(group, entry)) {
            getWorker(group).postTask(host -> host.onCommitted(group, entry));
            return;
        }
        long commitNanos = System.nanoTime();
        getWorker(group).postTask(host -> {
            long applyStartNanos = System.nanoTime();
            host.onCommitted(group, entry);
            entries.recordApply(commitNanos, applyStartNanos);
        });
    }

    @Override
    public void onStatusChanged(int group, GroupStatus status) {
        latestStatuses.set(group, status);
        // A renewal that expired in the queue would keep a backlogged owner from finishing any saga.
        getWorker(group).postTask(host -> host.onStatusChanged(group, status.withLeaseOf(latestStatuses.get(group))));
    }

    @Override
    public void onReadBarrier(int group, long token) {
        getWorker(group).postTask(host -> host.onReadBarrier(group, token));
    }

    @Override
    public void onSnapshotNeeded(int group, int sourceNode) {
        getWorker(group).postTask(host -> host.onSnapshotNeeded(group, sourceNode));
    }

    @Override
    public void onClusterTime(long offsetMillis) {
        logClock.setOffsetMillis(offsetMillis);
        workers.forEach(worker -> worker.postTask(host -> host.onClusterTime(offsetMillis)));
    }

    private Mailbox<ShardHost> getWorker(int group) {
        return workers.get(topology.getWorker(group));
    }
}
