package io.sagaledger.server.admission;

import io.sagaledger.gateway.operation.ParticipantQueues;
import io.sagaledger.placement.ClusterMap;
import io.sagaledger.replica.ShardStatus;
import io.sagaledger.transport.Lane;
import io.sagaledger.transport.PeerTransport;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Drives the {@link AdmissionController} of a node and sends its reports. While no node is congested it sends nothing. */
public final class LoadReporter {
    public static final Duration INTERVAL = Duration.ofMillis(50);

    /** The worker address that marks a frame on {@link Lane#CONSOLE} as a load report. */
    public static final int REPORT_WORKER = 1;

    /** How long a change of owner, or a second in which the compiler was busy for half of the time, may cause a backlog. */
    private static final long SETTLING_NANOS = Duration.ofSeconds(4).toNanos();

    private final int localNode;
    private final AdmissionController admission;
    private final ParticipantQueues queues;
    private final PeerTransport transport;
    private final @Nullable CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
    private long compilerSampleNanos = System.nanoTime();
    private long sampledCompilationMillis;
    private long epochSum;
    private long settledNanos = Long.MIN_VALUE;

    public LoadReporter(
            int localNode, AdmissionController admission, ParticipantQueues queues, PeerTransport transport) {
        this.localNode = localNode;
        this.admission = admission;
        this.queues = queues;
        this.transport = transport;
    }

    public void reportLoad(ClusterMap map, boolean ready, List<ShardStatus> replicas) {
        long nowNanos = System.nanoTime();
        long previousEpochSum = epochSum;
        epochSum = replicas.stream().mapToLong(ShardStatus::epoch).sum();
        if (isCompilerBusy(nowNanos) || epochSum != previousEpochSum) {
            settledNanos = nowNanos + SETTLING_NANOS;
        }
        byte[] report = admission.updateRates(queues, ready, nowNanos < settledNanos, nowNanos);
        if (report == null) {
            return;
        }
        for (int node : map.nodes()) {
            if (node != localNode) {
                transport.sendFrame(node, Lane.CONSOLE, REPORT_WORKER, report);
            }
        }
    }

    private boolean isCompilerBusy(long nowNanos) {
        long compilationMillis = compiler == null ? 0 : compiler.getTotalCompilationTime();
        Duration samplingInterval = Duration.ofSeconds(1);
        boolean busy = 2 * (compilationMillis - sampledCompilationMillis) > samplingInterval.toMillis();
        if (nowNanos - compilerSampleNanos >= samplingInterval.toNanos()) {
            compilerSampleNanos = nowNanos;
            sampledCompilationMillis = compilationMillis;
        }
        return busy;
    }
}
