package io.sagaledger.replica.ownership;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.replica.NodeCapacity;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.ReplicatedStateMachine;
import io.sagaledger.replica.machine.ShardCapacity;
import io.sagaledger.replica.worker.HostContext;
import io.sagaledger.replica.worker.MessageType;
import io.sagaledger.replica.worker.PeerLink;
import io.sagaledger.replica.worker.ReplicaView;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reports a replica's capacity to the shard's owner, and tells the owner when to log the least of all replicas' capacities. */
public final class CapacityExchange {
    private static final long UPDATE_INTERVAL_NANOS = 250_000_000;
    private static final long REPEAT_INTERVAL_NANOS = 10_000_000_000L;

    /** After this long, a silent replica no longer limits the shard, so that a node that died of a full disk stops nothing. */
    private static final long REPORT_LIFETIME_NANOS = 3 * REPEAT_INTERVAL_NANOS;

    /** The logged capacity stays in force for this long while a replica has not reported to a new owner, or does not serve. */
    private static final long ABSENCE_TIMEOUT_NANOS = 3_000_000_000L;

    private record Report(ShardCapacity capacity, long timeNanos) {}

    private final HostContext context;
    private final ReplicaView replica;
    private final Supplier<ReplicatedStateMachine> machine;
    private final Predicate<MachineRequest> owner;
    private final Map<Integer, Report> reportsBySite = new HashMap<>();

    /** What this replica last sent to the owner of {@code term}, or logged as that owner. */
    private @Nullable Report published;

    private long term;
    private long absenceStartNanos;
    private long nextUpdateNanos = Long.MIN_VALUE;

    /** {@code owner} logs a write, and returns false if this replica cannot. */
    public CapacityExchange(
            HostContext context,
            ReplicaView replica,
            Supplier<ReplicatedStateMachine> machine,
            Predicate<MachineRequest> owner) {
        this.context = context;
        this.replica = replica;
        this.machine = machine;
        this.owner = owner;
    }

    public void onReport(int site, ByteReader message) {
        updateTerm();
        reportsBySite.put(site, new Report(ShardCapacity.readFrom(message), context.getNowNanos()));
    }

    public void onTick() {
        long nowNanos = context.getNowNanos();
        if (nowNanos < nextUpdateNanos) {
            return;
        }
        nextUpdateNanos = nowNanos + UPDATE_INTERVAL_NANOS;
        updateTerm();
        NodeCapacity node = context.getEnvironment().getCapacity();
        long tableBytes = machine.get().estimateTableBytes();
        node.recordUsage(replica.getShard(), tableBytes, machine.get().estimateInFlightBytes());
        // The tables of a replica that is catching up are smaller than the shard's, and so would be its capacity.
        if (replica.isServing()) {
            publishCapacity(
                    node.computeCapacity(replica.getShard(), context.getConfig().maxInFlightCount()), tableBytes);
        }
    }

    private void updateTerm() {
        if (term != replica.getGroupStatus().term()) {
            term = replica.getGroupStatus().term();
            absenceStartNanos = context.getNowNanos();
            published = null;
            // Other owners have received the changes since this replica's previous epoch.
            reportsBySite.clear();
        }
    }

    public void close() {
        context.getEnvironment().getCapacity().removeShard(replica.getShard());
    }

    private void publishCapacity(ShardCapacity local, long tableBytes) {
        long nowNanos = context.getNowNanos();
        PeerLink leader = replica.findLinkToLeader();
        if (leader != null) {
            if (published == null
                    || !local.isCloseTo(published.capacity(), tableBytes)
                    || nowNanos - published.timeNanos() > REPEAT_INTERVAL_NANOS) {
                local.writeTo(leader.beginMessage(MessageType.CAPACITY, replica.getShard()));
                published = new Report(local, nowNanos);
            }
            return;
        }
        reportsBySite.values().removeIf(report -> nowNanos - report.timeNanos() > REPORT_LIFETIME_NANOS);
        reportsBySite.put(context.getSite(), new Report(local, nowNanos));
        int ignoredSite = findIgnoredDiskSite();
        boolean complete = ignoredSite != NodeIds.NONE && reportsBySite.size() == NodeIds.SITE_COUNT;
        if (complete) {
            absenceStartNanos = nowNanos;
        }
        ShardCapacity least = combineReports(ignoredSite);
        boolean informed = complete || nowNanos - absenceStartNanos > ABSENCE_TIMEOUT_NANOS;
        if (informed
                && (published == null || !least.isCloseTo(published.capacity(), tableBytes))
                && owner.test(context.getProtocol().createCapacityWrite(replica.getShard(), least))) {
            published = new Report(least, nowNanos);
        }
    }

    /** The fullest disk is ignored only while all other sites serve, so that full disks cannot remove one replica after another. */
    private int findIgnoredDiskSite() {
        int fullestSite = Collections.min(
                        reportsBySite.entrySet(),
                        Comparator.comparingLong(
                                report -> report.getValue().capacity().diskBytes()))
                .getKey();
        boolean othersServe =
                Integer.bitCount(replica.getGroupStatus().servingSiteMask() | (1 << fullestSite)) == NodeIds.SITE_COUNT;
        return othersServe ? fullestSite : NodeIds.NONE;
    }

    private ShardCapacity combineReports(int ignoredDiskSite) {
        return reportsBySite.entrySet().stream()
                .map(report -> report.getKey() == ignoredDiskSite
                        ? report.getValue().capacity().withUnlimitedDisk()
                        : report.getValue().capacity())
                .reduce(ShardCapacity::intersect)
                .orElseThrow();
    }
}
