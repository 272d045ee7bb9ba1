package io.sagaledger.server.usage;

import com.carrotsearch.hppc.IntLongHashMap;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.gateway.operation.ParticipantQueues;
import io.sagaledger.placement.ClusterMap;
import io.sagaledger.transport.Lane;
import io.sagaledger.transport.PeerTransport;
import java.time.Duration;

/** Tells every node's {@link RequestWindow} how many requests of each participant this node has answered. An idle node sends nothing. */
public final class RequestReporter {
    public static final Duration INTERVAL = Duration.ofSeconds(1);

    /** The worker address that marks a frame on {@link Lane#CONSOLE} as such a report. */
    public static final int REPORT_WORKER = 3;

    private final int localNode;
    private final ParticipantQueues queues;
    private final RequestWindow window;
    private final PeerTransport transport;
    private final IntLongHashMap reportedRequestCounts = new IntLongHashMap();
    private final IntLongHashMap reportedRefusalCounts = new IntLongHashMap();

    public RequestReporter(int localNode, ParticipantQueues queues, RequestWindow window, PeerTransport transport) {
        this.localNode = localNode;
        this.queues = queues;
        this.window = window;
        this.transport = transport;
    }

    public void reportRequests(ClusterMap map) {
        byte[] report = createReport();
        window.queueReport(report);
        window.mergeReports(System.nanoTime());
        for (int node : map.nodes()) {
            if (node != localNode && report.length > 0) {
                transport.sendFrame(node, Lane.CONSOLE, REPORT_WORKER, report);
            }
        }
    }

    private byte[] createReport() {
        ByteWriter report = new ByteWriter();
        queues.forEachQueue((participantId, queue) -> {
            long refusalCount = queue.getRefusalCount();
            long requestCount = queue.getResultCount();
            long newRefusalCount = refusalCount - reportedRefusalCounts.put(participantId, refusalCount);
            long newRequestCount = requestCount - reportedRequestCounts.put(participantId, requestCount);
            if (newRequestCount + newRefusalCount > 0) {
                RequestWindow.writeCounts(report, participantId, newRequestCount, newRefusalCount);
            }
        });
        return report.toByteArray();
    }
}
