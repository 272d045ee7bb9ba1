package io.sagaledger.replica.worker;

import com.dynatrace.hash4j.hashing.Hashing;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.consensus.ConsensusCommands;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.replica.CutClock;
import io.sagaledger.replica.HostConfig;
import io.sagaledger.replica.HostEnvironment;
import io.sagaledger.replica.Topology;
import io.sagaledger.replica.machine.MachineProtocol;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the components of one shard worker share: configuration, time and links to other workers. */
public final class HostContext {
    /** An entry has a fixed cost on each replica, so the shards of a worker together apply at most 12,500 entries per second that are not full. */
    private static final long ENTRY_INTERVAL_NANOS_PER_REPLICA = 80_000;

    private static final long MAX_SCALED_ENTRY_INTERVAL_NANOS = 30_000_000;

    /** While commits wait, that limit falls by up to this factor, because smaller windows would not reduce the number of entries. */
    private static final int MAX_CONGESTION_FACTOR = 4;

    private final HostConfig config;
    private final MachineProtocol protocol;
    private final HostEnvironment environment;

    private final CutClock cutClock;
    private final List<PeerLink> links = new ArrayList<>();
    private final List<PeerLink> linksToSend = new ArrayList<>();
    private @Nullable PeerLink[] linksByAddress = new PeerLink[0];
    private Topology topology;
    private int replicaCount;
    private long batchingIntervalNanos;
    private long commitDelayNanos;
    private long nowNanos;
    private long clusterTimeOffsetMillis;
    private long lastUniqueId;
    private long lastBarrierToken;

    public HostContext(HostConfig config, Topology topology, MachineProtocol protocol, HostEnvironment environment) {
        this.protocol = protocol;
        this.config = config;
        this.topology = topology;
        this.environment = environment;
        this.cutClock = environment.getCutClock();
        this.nowNanos = environment.getNanoTime();
        this.lastUniqueId =
                Hashing.komihash5_0().hashLongLongLongToLong(config.processId(), config.node(), config.worker());
    }

    public HostConfig getConfig() {
        return config;
    }

    public MachineProtocol getProtocol() {
        return protocol;
    }

    public HostEnvironment getEnvironment() {
        return environment;
    }

    public ConsensusCommands getConsensus() {
        return environment.getConsensus();
    }

    public CutClock getCutClock() {
        return cutClock;
    }

    public Topology getTopology() {
        return topology;
    }

    public void setTopology(Topology topology) {
        this.topology = topology;
    }

    public int getReplicaCount() {
        return replicaCount;
    }

    public void setReplicaCount(int replicaCount) {
        this.replicaCount = replicaCount;
    }

    public void setBatchingIntervalNanos(long intervalNanos) {
        batchingIntervalNanos = intervalNanos;
    }

    /** Sets how much queues add to the commits of this worker's replicas. */
    public void setCommitDelayNanos(long delayNanos) {
        commitDelayNanos = delayNanos;
    }

    /** Returns the least time between two entries of a shard, unless the first is full. */
    public long getEntryIntervalNanos() {
        long scaledNanos = Math.max(batchingIntervalNanos, replicaCount * ENTRY_INTERVAL_NANOS_PER_REPLICA);
        long congestedNanos = Math.min(
                commitDelayNanos,
                MAX_CONGESTION_FACTOR
                        * Math.min(replicaCount * ENTRY_INTERVAL_NANOS_PER_REPLICA, MAX_SCALED_ENTRY_INTERVAL_NANOS));
        return Math.max(
                Math.max(config.entryIntervalNanos(), congestedNanos),
                Math.clamp(scaledNanos, 1, MAX_SCALED_ENTRY_INTERVAL_NANOS));
    }

    public int getSite() {
        return NodeIds.getSite(config.node());
    }

    /** Returns the time of the last {@link #readClock()}. */
    public long getNowNanos() {
        return nowNanos;
    }

    public long readClock() {
        nowNanos = environment.getNanoTime();
        return nowNanos;
    }

    public long getClusterTimeMillis() {
        return Math.floorDiv(nowNanos, 1_000_000) + clusterTimeOffsetMillis;
    }

    public void setClusterTimeOffsetMillis(long offsetMillis) {
        clusterTimeOffsetMillis = offsetMillis;
    }

    /** Counts from a random origin, so a replayed entry or late reply of another process matches no request of this one. */
    public long createUniqueId() {
        return ++lastUniqueId;
    }

    /** Returns a random origin for a separate sequence of ids, which are positive and below 2^62. */
    public long createIdOrigin() {
        return Hashing.komihash5_0().hashLongToLong(createUniqueId()) >>> 3;
    }

    /** Returns a token that also exceeds those of a replica that this worker hosted earlier. */
    public long createBarrierToken() {
        return ++lastBarrierToken;
    }

    public PeerLink getLink(int node, int worker) {
        int address = node * topology.workerCount() + worker;
        if (address >= linksByAddress.length) {
            linksByAddress = Arrays.copyOf(linksByAddress, address + 1);
        }
        PeerLink link = linksByAddress[address];
        if (link == null) {
            link = new PeerLink(this, links.size(), node, worker);
            linksByAddress[address] = link;
            links.add(link);
        }
        return link;
    }

    public PeerLink getLinkToReplica(int node, int shard) {
        return getLink(node, topology.getWorker(shard));
    }

    public ByteWriter beginMessage(int node, MessageType type, int shard) {
        return getLinkToReplica(node, shard).beginMessage(type, shard);
    }

    void scheduleSend(PeerLink link) {
        linksToSend.add(link);
    }

    public void sendFrames() {
        linksToSend.forEach(PeerLink::sendFrame);
        linksToSend.clear();
    }

    public void tickLinks() {
        links.forEach(PeerLink::onTick);
    }
}
