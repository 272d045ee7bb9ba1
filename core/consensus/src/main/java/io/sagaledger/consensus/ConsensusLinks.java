package io.sagaledger.consensus;

import io.sagaledger.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The links to all nodes that share a group with this one. Batches their messages into frames. */
final class ConsensusLinks {
    /** A frame ends with the message that takes its entry payloads past this size. */
    private static final long FRAME_PAYLOAD_BYTES = 256 << 10;

    private final ConsensusConfig config;
    private final NodeTime time;
    private final ConsensusPorts ports;
    private final DegradationDetector degradation;
    private final Map<Integer, ConsensusLink> links = new TreeMap<>();
    private final ByteWriter buffer = new ByteWriter();
    private TransportStatus transportStatus = TransportStatus.INITIAL;
    private long summaryVersion = 1;
    private long sentSummaryVersion;
    private long overloadNanos;

    ConsensusLinks(ConsensusConfig config, NodeTime time, ConsensusPorts ports) {
        this.config = config;
        this.time = time;
        this.ports = ports;
        degradation = new DegradationDetector(time);
    }

    /** Returns the link to {@code node}. The link to the local node is never connected and sends nothing. */
    ConsensusLink openLink(int node) {
        return node == config.nodeId()
                ? new ConsensusLink(time)
                : links.computeIfAbsent(node, _ -> new ConsensusLink(time));
    }

    @Nullable
    ConsensusLink findLink(int node) {
        return links.get(node);
    }

    /** Closes the links that no replica uses, and republishes the summaries because the shared groups changed. */
    void onMembershipChanged(Collection<RaftReplica> replicas) {
        links.keySet().removeIf(node -> replicas.stream().noneMatch(replica -> replica.hasPeer(node)));
        onSummaryChanged();
    }

    void onSummaryChanged() {
        summaryVersion++;
    }

    void setTransportStatus(TransportStatus status) {
        transportStatus = status;
    }

    StragglerDetector getStragglerDetector() {
        return degradation.getStragglerDetector();
    }

    boolean isDialing(int node) {
        return transportStatus.dialingNodes().contains(node);
    }

    /** Returns the peers that are dialing this node, or from which any frame has arrived within {@code durationNanos}. */
    Set<Integer> listActivePeers(long durationNanos) {
        Set<Integer> peers = new TreeSet<>(transportStatus.dialingNodes());
        links.forEach((node, link) -> {
            if (!time.hasElapsed(link.getArrivalNanos(), durationNanos)) {
                peers.add(node);
            }
        });
        return peers;
    }

    Map<Integer, Long> getSilenceNanosByPeer() {
        Map<Integer, Long> silenceNanos = new TreeMap<>();
        links.forEach((node, link) -> silenceNanos.put(node, time.getNanos() - link.getReceiveNanos()));
        return silenceNanos;
    }

    boolean areAllSteady() {
        for (ConsensusLink link : links.values()) {
            if (!link.isSteady()) {
                return false;
            }
        }
        return true;
    }

    boolean isNodeDegraded() {
        return degradation.isDegraded();
    }

    boolean needsBypass() {
        return degradation.needsBypass();
    }

    long getOverloadNanos() {
        return overloadNanos;
    }

    void onTick(Collection<RaftReplica> replicas) {
        degradation.onTick(links.values(), replicas, transportStatus);
        overloadNanos = degradation.isDegraded() ? 0 : computeQuorumBacklogNanos();
        links.values().forEach(link -> link.onTick(transportStatus.spareBytesPerSecond()));
    }

    /** Returns the backlog towards the second worst site, or towards the worst if a majority needs that one. */
    private long computeQuorumBacklogNanos() {
        long[] backlogNanosBySite = new long[NodeIds.SITE_COUNT];
        int connectedSiteMask = 0;
        for (Map.Entry<Integer, ConsensusLink> entry : links.entrySet()) {
            int site = NodeIds.getSite(entry.getKey());
            backlogNanosBySite[site] =
                    Math.max(backlogNanosBySite[site], entry.getValue().getOverloadNanos());
            connectedSiteMask |= entry.getValue().isConnected() ? 1 << site : 0;
        }
        Arrays.sort(backlogNanosBySite);
        return backlogNanosBySite[NodeIds.SITE_COUNT - (Quorums.isQuorum(connectedSiteMask) ? 2 : 1)];
    }

    /** Returns the time at which the next frame, other than a heartbeat, is due. */
    long sendFrames(Collection<RaftReplica> replicas) {
        long dueNanos = Long.MAX_VALUE;
        for (Map.Entry<Integer, ConsensusLink> entry : links.entrySet()) {
            if (entry.getValue().isFrameDue() || sentSummaryVersion != summaryVersion) {
                drainOutbox(entry.getKey(), entry.getValue(), replicas);
            }
            if (entry.getValue().isHeartbeatDue()) {
                sendHeartbeat(entry.getKey(), entry.getValue(), replicas);
            }
            dueNanos = Math.min(dueNanos, entry.getValue().getFrameDueNanos());
        }
        sentSummaryVersion = summaryVersion;
        return dueNanos;
    }

    private void sendHeartbeat(int node, ConsensusLink link, Collection<RaftReplica> replicas) {
        Heartbeat heartbeat = link.getMonitor()
                .createHeartbeat(
                        degradation.getQuality(),
                        getStragglerDetector().getRecentDelayMillis(),
                        degradation.isDegraded());
        Frame frame = link.createFrame(
                config.bootNonce(),
                summaryVersion,
                heartbeat,
                collectUnconfirmedSummaries(node, link, replicas),
                List.of());
        ports.heartbeatSender().sendFrame(node, frame.encode(buffer));
    }

    private void drainOutbox(int node, ConsensusLink link, Collection<RaftReplica> replicas) {
        List<ReplicaSummary> summaries = collectUnconfirmedSummaries(node, link, replicas);
        List<Envelope> outbox = link.getOutbox();
        int start = 0;
        do {
            int end = findFrameEnd(outbox, start);
            Frame frame =
                    link.createFrame(config.bootNonce(), summaryVersion, null, summaries, outbox.subList(start, end));
            ports.sender().sendFrame(node, frame.encode(buffer));
            start = end;
        } while (start < outbox.size());
        outbox.clear();
    }

    private @Nullable List<ReplicaSummary> collectUnconfirmedSummaries(
            int node, ConsensusLink link, Collection<RaftReplica> replicas) {
        if (link.hasConfirmedSummaries(summaryVersion)) {
            return null;
        }
        List<ReplicaSummary> summaries = new ArrayList<>();
        for (RaftReplica replica : replicas) {
            if (replica.hasPeer(node)) {
                summaries.add(replica.getSummary());
            }
        }
        return summaries;
    }

    private static int findFrameEnd(List<Envelope> outbox, int start) {
        int end = start;
        for (long byteCount = 0; end < outbox.size() && byteCount < FRAME_PAYLOAD_BYTES; end++) {
            for (LogEntry entry : getEntries(outbox.get(end).message())) {
                byteCount += RaftLog.getEntryBytes(entry);
            }
        }
        return end;
    }

    private static List<LogEntry> getEntries(Message message) {
        return switch (message) {
            case Message.Append append -> append.slice().entries();
            case Message.FetchReply reply -> reply.slice().entries();
            case Message.LogExtension extension -> extension.slice().entries();
            default -> List.of();
        };
    }
}
