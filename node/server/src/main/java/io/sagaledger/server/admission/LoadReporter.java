package io.sagaledger.server.admission;

import io.sagaledger.placement.ClusterMap;
import io.sagaledger.transport.Lane;
import io.sagaledger.transport.PeerTransport;
import java.time.Duration;

/** Drives the {@link AdmissionController} of {@code localNode} and sends its reports. Without an overload or a surge it sends nothing. */
public record LoadReporter(int localNode, AdmissionController admission, PeerTransport transport) {
    public static final Duration INTERVAL = Duration.ofMillis(25);

    /** The worker address that marks a frame on {@link Lane#CONSOLE} as a load report. */
    public static final int REPORT_WORKER = 1;

    public void reportLoad(ClusterMap map) {
        byte[] report = admission.updateLimits(map.topology(), System.nanoTime());
        if (report == null) {
            return;
        }
        for (int node : map.nodes()) {
            if (node != localNode) {
                transport.sendFrame(node, Lane.CONSOLE, REPORT_WORKER, report);
            }
        }
    }
}
