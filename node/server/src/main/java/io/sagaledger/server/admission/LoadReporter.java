package io.sagaledger.server.admission;

import io.sagaledger.consensus.Health;
import io.sagaledger.gateway.Gateway;
import io.sagaledger.placement.ClusterMap;
import io.sagaledger.replica.ShardStatus;
import io.sagaledger.transport.Lane;
import io.sagaledger.transport.PeerTransport;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Drives the {@link AdmissionController} of a node and sends its reports. While no node is congested it sends nothing. */
public final class LoadReporter {
    public static final Duration INTERVAL = Duration.ofMillis(50);

    private final int localNode;
    private final AdmissionController admission;
    private final Gateway gateway;
    private final PeerTransport transport;
    private final @Nullable CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
    private final SettlingDetector settling = new SettlingDetector(System.nanoTime());

    public LoadReporter(int localNode, AdmissionController admission, Gateway gateway, PeerTransport transport) {
        this.localNode = localNode;
        this.admission = admission;
        this.gateway = gateway;
        this.transport = transport;
    }

    public void reportLoad(ClusterMap map, boolean ready, Health health, List<ShardStatus> replicas) {
        // Refusing work would not repair a degraded node, and once it has handed over its shards, commits do not wait
        // for it.
        boolean counted =
                ready && (health != Health.DEGRADED || replicas.stream().anyMatch(ShardStatus::lease));
        long nowNanos = System.nanoTime();
        boolean settled = !settling.isSettling(
                replicas.stream().mapToLong(ShardStatus::epoch).sum(),
                compiler == null ? 0 : compiler.getTotalCompilationTime(),
                LongStream.of(gateway.getMetrics().getDurationBucketCounts()).sum(),
                nowNanos);
        byte[] report = admission.updateRates(gateway.getQueues(), counted, !settled, nowNanos);
        if (report == null) {
            return;
        }
        for (int node : map.nodes()) {
            if (node != localNode) {
                transport.sendFrame(node, Lane.LOAD_REPORT, 0, report);
            }
        }
    }
}
