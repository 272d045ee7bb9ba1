package io.sagaledger.simulator.cluster;

import static io.sagaledger.simulator.runtime.Nanos.SECOND;

import io.sagaledger.consensus.Generations;
import io.sagaledger.consensus.GroupStatus;
import io.sagaledger.consensus.LogEntry;
import io.sagaledger.consensus.LogPosition;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.engine.runtime.ApprovalBatch;
import io.sagaledger.placement.recovery.RecoveryIdentity;
import io.sagaledger.simulator.network.SimulatedNetwork;
import io.sagaledger.simulator.runtime.Invariant;
import io.sagaledger.simulator.runtime.Scheduler;
import io.sagaledger.simulator.runtime.Trace;
import io.sagaledger.simulator.runtime.TraceEvent;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Checks the invariants of the replicated logs and the leases, at each event that could violate one. */
final class ReplicationChecker {
    private static final long MAX_LEASE_NANOS = SECOND;
    private static final long MAX_LOG_TIME_LEAD_MILLIS = 250;

    private static final class Group {
        final Map<Long, LogEntry> entriesByIndex = new HashMap<>();
        final Map<Long, Long> recoveryIdsByIndex = new HashMap<>();
        final Map<Long, Long> stateHashesByIndex = new HashMap<>();
        /** Entries that a generation has replaced. A replica may apply them until it is fenced. */
        final Set<LogPosition> abandonedEntries = new HashSet<>();
        /** The forced recovery that has replaced each of those entries, if one has. */
        final Map<LogPosition, Long> replacingRecoveryIds = new HashMap<>();

        final TreeMap<Long, Integer> leadersByTerm = new TreeMap<>();
        final Map<Long, Long> maxLeaseExpiriesByTerm = new HashMap<>();
        final Map<Integer, Long> leaseExpiriesByNode = new TreeMap<>();
    }

    private final Scheduler scheduler;
    private final Trace trace;
    private final SimulatedNetwork network;
    private final List<Group> groups;
    private final Map<Integer, Map<Long, List<byte[]>>> unsyncedPayloadsByNode = new HashMap<>();
    /** Equal payloads share a mask, which can hide a violation but never reports a false one. */
    private final Map<Integer, Integer> siteMasksByPayloadHash = new HashMap<>();

    private boolean allowsLostEntries;
    private long clockLeadMillis;

    ReplicationChecker(Scheduler scheduler, Trace trace, SimulatedNetwork network, int groupCount) {
        this.scheduler = scheduler;
        this.trace = trace;
        this.network = network;
        groups = Stream.generate(Group::new).limit(groupCount).toList();
    }

    /** Returns the leader of the highest term that had one. */
    int getLastLeader(int shard) {
        return groups.get(shard).leadersByTerm.lastEntry().getValue();
    }

    /** Returns, by WAL position, the payloads that any process of {@code node} appended and did not see synced. A rolled-back disk can have any of them. */
    Map<Long, List<byte[]>> getUnsyncedPayloads(SimulatedNode node) {
        return unsyncedPayloadsByNode.computeIfAbsent(node.getId(), _ -> new HashMap<>());
    }

    void recordSyncedPayload(int site, byte[] payload) {
        siteMasksByPayloadHash.merge(Arrays.hashCode(payload), 1 << site, (left, right) -> left | right);
    }

    void allowLostEntries() {
        allowsLostEntries = true;
    }

    void allowLogTimeLead(long clockLeadMillis) {
        this.clockLeadMillis = clockLeadMillis;
    }

    private static LogPosition getPosition(LogEntry entry) {
        return new LogPosition(entry.index(), entry.term(), entry.timeMillis());
    }

    private boolean isAbandoned(int shard, LogEntry entry) {
        return groups.get(shard).abandonedEntries.contains(getPosition(entry));
    }

    /** A new generation replaces entries with its own, or with uncommitted ones of an earlier term that a lost leader had overwritten. */
    private static void abandonReplacedEntries(Group group, LogEntry entry, RecoveryIdentity recovery) {
        LogEntry replaced = group.entriesByIndex.get(entry.index());
        if (replaced == null
                || replaced.term() == entry.term()
                || !(recovery.ancestorIds().contains(group.recoveryIdsByIndex.get(entry.index()))
                        || Generations.startsGeneration(replaced.term(), group.leadersByTerm.lastKey()))) {
            return;
        }
        for (long index = entry.index(); group.entriesByIndex.containsKey(index); index++) {
            LogEntry abandoned = group.entriesByIndex.remove(index);
            group.abandonedEntries.add(getPosition(abandoned));
            if (recovery.ancestorIds().contains(group.recoveryIdsByIndex.get(index))) {
                group.replacingRecoveryIds.put(getPosition(abandoned), recovery.id());
            }
            group.stateHashesByIndex.remove(index);
        }
    }

    void checkCommittedEntry(SimulatedNode node, int shard, LogEntry entry) {
        if (isAbandoned(shard, entry)) {
            Long replacingId = groups.get(shard).replacingRecoveryIds.get(getPosition(entry));
            Invariant.ONE_ENTRY_PER_INDEX.checkCondition(
                    replacingId == null
                            || replacingId != node.getStartupRecovery().id(),
                    "node=%s committed %s in shard=%s, which its own forced recovery has replaced",
                    node,
                    entry,
                    shard);
            return;
        }
        if (allowsLostEntries) {
            abandonReplacedEntries(groups.get(shard), entry, node.getStartupRecovery());
        }
        Map<Long, LogEntry> entries = groups.get(shard).entriesByIndex;
        LogEntry first = entries.putIfAbsent(entry.index(), entry);
        if (first != null) {
            boolean equal = first.term() == entry.term()
                    && first.timeMillis() == entry.timeMillis()
                    && first.leaderSite() == entry.leaderSite()
                    && Arrays.equals(first.payload(), entry.payload());
            Invariant.ONE_ENTRY_PER_INDEX.checkCondition(
                    equal, "node=%s committed %s in shard=%s, expected %s", node, entry, shard, first);
            return;
        }
        groups.get(shard)
                .recoveryIdsByIndex
                .put(entry.index(), node.getStartupRecovery().id());
        trace.recordEvent(
                TraceEvent.ENTRY_COMMITTED, node, "shard", shard, "term", entry.term(), "index", entry.index());
        int syncedSiteCount =
                Integer.bitCount(siteMasksByPayloadHash.getOrDefault(Arrays.hashCode(entry.payload()), 0));
        Invariant.SYNCED_BEFORE_COMMIT.checkCondition(
                syncedSiteCount >= NodeIds.QUORUM_SIZE,
                "%s of shard=%s committed with syncedSiteCount=%s",
                entry,
                shard,
                syncedSiteCount);
        LogEntry previous = entries.get(entry.index() - 1);
        Invariant.ONE_ENTRY_PER_INDEX.checkCondition(
                previous == null ? entry.index() == 1 : previous.term() <= entry.term(),
                "%s follows %s in shard=%s",
                entry,
                previous,
                shard);
        Invariant.LOG_TIME.checkCondition(
                previous == null || previous.timeMillis() <= entry.timeMillis(),
                "%s follows %s in shard=%s",
                entry,
                previous,
                shard);
        long leadMillis = entry.timeMillis() - scheduler.getWallMillis();
        Invariant.LOG_TIME.checkCondition(
                leadMillis <= clockLeadMillis + MAX_LOG_TIME_LEAD_MILLIS,
                "log time is %s ms ahead of the true time at %s in shard=%s",
                leadMillis,
                entry,
                shard);
    }

    void checkStateHash(SimulatedNode node, int shard, LogEntry entry, long hash) {
        if (isAbandoned(shard, entry)) {
            return;
        }
        long index = entry.index();
        Long first = groups.get(shard).stateHashesByIndex.putIfAbsent(index, hash);
        Invariant.EQUAL_STATE_HASHES.checkCondition(
                first == null || first == hash,
                "node=%s has hash=%s at index=%s of shard=%s, expected %s",
                node,
                hash,
                index,
                shard,
                first);
    }

    /** Returns whether {@code status} is the first to show that {@code node} won its term. */
    boolean checkStatus(SimulatedNode node, int shard, GroupStatus status) {
        Group group = groups.get(shard);
        group.leaseExpiriesByNode.remove(node.getId());
        if (status.leaderNode() != node.getId()) {
            return false;
        }
        Integer first = group.leadersByTerm.putIfAbsent(status.term(), node.getId());
        Invariant.ONE_LEADER_PER_TERM.checkCondition(
                first == null || first == node.getId(),
                "node=%s and nodeId=%s lead term=%s of shard=%s",
                node,
                first,
                status.term(),
                shard);
        long expiryNanos = node.getClock().toSchedulerNanos(status.leaseExpiryNanos());
        if (expiryNanos > scheduler.getNowNanos()) {
            checkLease(node, shard, expiryNanos);
            group.leaseExpiriesByNode.put(node.getId(), expiryNanos);
            group.maxLeaseExpiriesByTerm.merge(status.term(), expiryNanos, Math::max);
        }
        return first == null;
    }

    private void checkLease(SimulatedNode node, int shard, long expiryNanos) {
        long contactNanos = network.getLastMajorityContactNanos(node.getId());
        Invariant.P7_LEASE.checkCondition(
                expiryNanos <= contactNanos + MAX_LEASE_NANOS,
                "node=%s holds shard=%s until %s ns but last heard a majority at %s ns",
                node,
                shard,
                expiryNanos,
                contactNanos);
        groups.get(shard)
                .leaseExpiriesByNode
                .forEach((holder, holderExpiryNanos) -> Invariant.P7_LEASE.checkCondition(
                        holderExpiryNanos <= scheduler.getNowNanos(),
                        "node=%s got the lease of shard=%s, which nodeId=%s holds until %s ns",
                        node,
                        shard,
                        holder,
                        holderExpiryNanos));
    }

    void releaseLeases(SimulatedNode node) {
        groups.forEach(group -> group.leaseExpiriesByNode.remove(node.getId()));
    }

    void checkApprovalCall(SimulatedNode node, ApprovalBatch batch) {
        for (int index = 0; index < batch.calls().getCallCount(); index++) {
            var line =
                    new ApprovalBatch.Line(batch.getTask(index), batch.calls().getEpoch(index));
            Group group = groups.get(line.task().id().shard());
            boolean leased = group.leadersByTerm.getOrDefault(line.epoch(), NodeIds.NONE) == node.getId()
                    && scheduler.getNowNanos()
                            < group.maxLeaseExpiriesByTerm.getOrDefault(line.epoch(), Long.MIN_VALUE);
            Invariant.P7_LEASE.checkCondition(leased, "node=%s posted %s without a lease", node, line);
        }
    }
}
