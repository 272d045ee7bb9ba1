package io.sagaledger.replica.admission;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.replica.worker.HostContext;
import io.sagaledger.replica.worker.MessageType;
import io.sagaledger.replica.worker.ReplicaView;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Tells a replica how far the third-fastest replica of its shard applies behind it. A commit needs only syncs, so without this the writes
 * of a fast site could leave a majority ever further behind. Replicas that keep up send nothing, and the two slowest limit nobody.
 */
public final class ApplyLagExchange {
    /** Above the age at which a replica without a backlog applies an entry. */
    private static final long MIN_REPORTED_AGE_MILLIS = 200;

    /** The replicas of a shard learn of a commit up to this far apart. */
    private static final long NETWORK_SPREAD_MILLIS = 50;

    private static final long INTERVAL_NANOS = 100_000_000;
    private static final long REPORT_LIFETIME_NANOS = 4 * INTERVAL_NANOS;

    /** Keeps the reports from adding to a full link. A replica that applies less does not fall behind for its load. */
    private static final long MIN_ENTRY_BYTES_PER_REPORT = 2 << 10;

    private static final long UNKNOWN = Long.MAX_VALUE;

    private final HostContext context;
    private final ReplicaView replica;
    private final long[] ageMillisBySite = new long[NodeIds.SITE_COUNT];
    private final long[] expiryNanosBySite = new long[NodeIds.SITE_COUNT];
    private final long[] sortedAgeMillis = new long[NodeIds.SITE_COUNT];

    /** The least in the present interval, so that a pause does not count once its backlog is applied. */
    private long minAgeMillis = UNKNOWN;

    private long nextIntervalNanos = Long.MIN_VALUE;
    private long unreportedBytes;
    private long quorumLagNanos;

    ApplyLagExchange(HostContext context, ReplicaView replica) {
        this.context = context;
        this.replica = replica;
        Arrays.fill(expiryNanosBySite, Long.MIN_VALUE);
    }

    /** Records that the replica has applied an entry with the log time {@code timeMillis}. */
    public void onEntryApplied(long timeMillis, int entryBytes) {
        unreportedBytes += entryBytes;
        minAgeMillis = Math.min(minAgeMillis, Math.max(0, context.getClusterTimeMillis() - timeMillis));
    }

    /** Reads a {@link MessageType#APPLY_LAG}. */
    public void onReport(int site, ByteReader message) {
        recordAge(site, message.readVarLong());
    }

    private void recordAge(int site, long ageMillis) {
        ageMillisBySite[site] = ageMillis;
        expiryNanosBySite[site] = context.getNowNanos() + REPORT_LIFETIME_NANOS;
    }

    long getQuorumLagNanos() {
        return quorumLagNanos;
    }

    void onTick() {
        if (context.getNowNanos() < nextIntervalNanos) {
            return;
        }
        nextIntervalNanos = context.getNowNanos() + INTERVAL_NANOS;
        if (minAgeMillis != UNKNOWN && replica.isServing()) {
            // One more report withdraws the previous one.
            if (Math.max(minAgeMillis, getAgeMillis(context.getSite())) >= MIN_REPORTED_AGE_MILLIS
                    && unreportedBytes >= MIN_ENTRY_BYTES_PER_REPORT) {
                unreportedBytes = 0;
                sendReports();
            }
            recordAge(context.getSite(), minAgeMillis);
        }
        minAgeMillis = UNKNOWN;
        quorumLagNanos = computeQuorumLagNanos();
    }

    private void sendReports() {
        int shard = replica.getShard();
        for (int site = 0; site < NodeIds.SITE_COUNT; site++) {
            if (site != context.getSite() && isServing(site)) {
                context.beginMessage(context.getTopology().getNode(shard, site), MessageType.APPLY_LAG, shard)
                        .writeVarLong(minAgeMillis);
            }
        }
    }

    /** The difference of two ages excludes the time of the commit and the error of the owner's clock. */
    private long computeQuorumLagNanos() {
        for (int site = 0; site < NodeIds.SITE_COUNT; site++) {
            sortedAgeMillis[site] = isServing(site) ? getAgeMillis(site) : UNKNOWN;
        }
        Arrays.sort(sortedAgeMillis);
        long quorumAgeMillis = sortedAgeMillis[NodeIds.QUORUM_SIZE - 1];
        return quorumAgeMillis == UNKNOWN
                ? 0
                : TimeUnit.MILLISECONDS.toNanos(
                        Math.max(0, quorumAgeMillis - getAgeMillis(context.getSite()) - NETWORK_SPREAD_MILLIS));
    }

    private long getAgeMillis(int site) {
        return context.getNowNanos() < expiryNanosBySite[site] ? ageMillisBySite[site] : 0;
    }

    private boolean isServing(int site) {
        return (replica.getGroupStatus().servingSiteMask() & (1 << site)) != 0;
    }
}
