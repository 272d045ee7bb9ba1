package io.sagaledger.consensus;

import io.sagaledger.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The links to all nodes that share a group with this one. Batches their messages into frames. */
final class ConsensusLinks {
    /** A frame ends with the message that takes its entry payloads past this size. */
    private static final long FRAME_PAYLOAD_BYTES = 2 << 20;

    private final ConsensusConfig config;
    private final NodeTime time;
    private final FrameSender sender;
    private final Map<Integer, ConsensusLink> links = new TreeMap<>();
    private final ByteWriter buffer = new ByteWriter();
    private long summaryVersion = 1;
    private long sentSummaryVersion;

    ConsensusLinks(ConsensusConfig config, NodeTime time, FrameSender sender) {
        this.config = config;
        this.time = time;
        this.sender = sender;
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

    void refillCatchUpBudgets() {
        links.values().forEach(ConsensusLink::refillCatchUpBudget);
    }

    void sendFrames(Collection<RaftReplica> replicas) {
        for (Map.Entry<Integer, ConsensusLink> entry : links.entrySet()) {
            if (entry.getValue().isFrameDue() || sentSummaryVersion != summaryVersion) {
                drainOutbox(entry.getKey(), entry.getValue(), replicas);
            }
        }
        sentSummaryVersion = summaryVersion;
    }

    private void drainOutbox(int node, ConsensusLink link, Collection<RaftReplica> replicas) {
        List<ReplicaSummary> summaries =
                link.hasConfirmedSummaries(summaryVersion) ? null : collectSummaries(node, replicas);
        List<Envelope> outbox = link.getOutbox();
        int start = 0;
        do {
            int end = findFrameEnd(outbox, start);
            Frame frame = link.createFrame(config.bootNonce(), summaryVersion, summaries, outbox.subList(start, end));
            sender.sendFrame(node, frame.encode(buffer));
            start = end;
        } while (start < outbox.size());
        outbox.clear();
    }

    private static List<ReplicaSummary> collectSummaries(int node, Collection<RaftReplica> replicas) {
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
