package io.sagaledger.server.usage;

import com.carrotsearch.hppc.IntLongHashMap;
import io.sagaledger.gateway.operation.ParticipantQueues;
import io.sagaledger.placement.ClusterMap;
import io.sagaledger.server.control.ControlSender;
import io.sagaledger.server.wire.ControlMessage;
import io.sagaledger.server.wire.RequestReport;
import java.time.Duration;

/** Tells every node's {@link RequestWindow} how many requests of each participant this node has answered. An idle node sends nothing. */
public final class RequestReporter {
    public static final Duration INTERVAL = Duration.ofSeconds(1);

    private final int localNode;
    private final ParticipantQueues queues;
    private final RequestWindow window;
    private final ControlSender sender;
    private final IntLongHashMap reportedRequestCounts = new IntLongHashMap();
    private final IntLongHashMap reportedRefusalCounts = new IntLongHashMap();

    public RequestReporter(int localNode, ParticipantQueues queues, RequestWindow window, ControlSender sender) {
        this.localNode = localNode;
        this.queues = queues;
        this.window = window;
        this.sender = sender;
    }

    public void reportRequests(ClusterMap map) {
        RequestReport report = createReport();
        window.queueReport(report);
        window.mergeReports(System.nanoTime());
        for (int node : map.nodes()) {
            if (node != localNode && report.getParticipantIdsCount() > 0) {
                sender.sendMessage(node, ControlMessage.newBuilder().setRequestReport(report));
            }
        }
    }

    private RequestReport createReport() {
        RequestReport.Builder report = RequestReport.newBuilder();
        queues.forEachQueue((participantId, queue) -> {
            long refusalCount = queue.getRefusalCount();
            long requestCount = queue.getResultCount();
            long newRefusalCount = refusalCount - reportedRefusalCounts.put(participantId, refusalCount);
            long newRequestCount = requestCount - reportedRequestCounts.put(participantId, requestCount);
            if (newRequestCount + newRefusalCount > 0) {
                report.addParticipantIds(participantId)
                        .addRequestCounts(newRequestCount)
                        .addRefusalCounts(newRefusalCount);
            }
        });
        return report.build();
    }
}
