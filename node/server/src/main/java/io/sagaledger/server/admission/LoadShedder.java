package io.sagaledger.server.admission;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.model.Request;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.replica.Topology;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses new requests at the gateway during an overload. Every replica applies the writes of all sites, so all nodes exchange their
 * workers' queue delays and derive the same fraction to refuse. A worker that stays behind nevertheless has a hot shard, and its site
 * refuses more of that worker's requests. A refusal is decided on the caller's thread, so it waits in no queue.
 */
public final class LoadShedder {
    private static final long CLUSTER_TARGET_NANOS = Duration.ofMillis(40).toNanos();
    private static final long WORKER_TARGET_NANOS = Duration.ofMillis(200).toNanos();

    /** A node reports for this long after its last refusal, so that a brief underload does not admit a new burst. */
    private static final long RECOVERY_NANOS = Duration.ofSeconds(4).toNanos();

    /** A longer interval between two updates is a pause of this process. */
    private static final long MAX_UPDATE_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

    private record Refusals(Topology topology, double gatewayFraction, double[] fractionsByShard) {
        /** A transfer id can name a shard that does not exist. */
        double getFraction(int shard) {
            return shard >= 0 && shard < fractionsByShard.length ? fractionsByShard[shard] : 0;
        }

        boolean refusesAny() {
            return gatewayFraction > 0 || Arrays.stream(fractionsByShard).anyMatch(fraction -> fraction > 0);
        }
    }

    private final int localNode;
    private final List<WorkerDelay> workers;
    private final LoadReports reports;

    /** Null unless something is being refused. */
    private volatile @Nullable Refusals refusals;

    /** Exists while any node reports. It and the next field belong to the thread that calls {@link #updateRefusals}. */
    private @Nullable Overload overload;

    private long reportingUntilNanos = Long.MIN_VALUE;

    public LoadShedder(int localNode, int workerCount, long nowNanos) {
        this.localNode = localNode;
        workers = Stream.generate(() -> new WorkerDelay(nowNanos))
                .limit(workerCount)
                .toList();
        reports = new LoadReports(workerCount);
    }

    /** Called by {@code worker} after each cycle. */
    public void recordQueueDelay(int worker, long delayNanos, long nowNanos) {
        workers.get(worker).recordCycle(delayNanos, nowNanos);
    }

    public void recordReport(int node, byte[] report, long nowNanos) {
        reports.recordReport(node, report, nowNanos);
    }

    /** Recomputes what to refuse, and returns the report for the other nodes, or null if there is nothing to report. */
    byte @Nullable [] updateRefusals(Topology topology, long nowNanos) {
        reports.removeExpiredReports(nowNanos);
        byte[] report = shouldReport(nowNanos) ? LoadReports.encodeReport(workers) : null;
        if (report != null) {
            reports.recordReport(localNode, report, nowNanos);
        }
        if (reports.isEmpty()) {
            overload = null;
        } else if (overload == null) {
            overload = new Overload(topology.sharding().getGroupCount(), nowNanos);
        }
        refusals = overload == null ? null : overload.computeRefusals(topology, nowNanos);
        if (refusals != null) {
            reportingUntilNanos = nowNanos + RECOVERY_NANOS;
        }
        return report;
    }

    /** A burst is reported only while requests are being refused. */
    private boolean shouldReport(long nowNanos) {
        return nowNanos < reportingUntilNanos || workers.stream().anyMatch(WorkerDelay::isOverloaded);
    }

    /** Returns the fraction that the gateway refuses cheaply, before it knows a request's shard. */
    double getGatewayRefusedFraction() {
        Refusals current = refusals;
        return current == null ? 0 : current.gatewayFraction();
    }

    /** Decides on a request that the gateway has admitted. */
    boolean shouldRefuse(Request request) {
        Refusals current = refusals;
        if (current == null || !isNewWork(request)) {
            return false;
        }
        double fraction =
                current.getFraction(request.getShard(current.topology().sharding()));
        if (request instanceof CreateTransfer transfer) {
            int payeeShard = current.topology().sharding().getShard(transfer.payee());
            fraction = Math.max(fraction, current.getFraction(payeeShard));
        }
        return ThreadLocalRandom.current().nextDouble() < fraction;
    }

    /** Decisions finish admitted sagas, and an operator must reach an overloaded cluster. */
    private static boolean isNewWork(Request request) {
        return switch (request.getWorkClass()) {
            case NEW_WRITE, READ, CUT -> true;
            case DECISION, CONTROL_WRITE, CONTROL_READ, CONTROL_CUT -> false;
        };
    }

    /** The controllers of one overload. */
    private final class Overload {
        private final RefusalController clusterController = new RefusalController(CLUSTER_TARGET_NANOS);
        private final List<RefusalController> shardControllers;
        private long updateNanos;

        Overload(int groupCount, long nowNanos) {
            shardControllers = Stream.generate(() -> new RefusalController(WORKER_TARGET_NANOS))
                    .limit(groupCount)
                    .toList();
            updateNanos = nowNanos;
        }

        @Nullable
        Refusals computeRefusals(Topology topology, long nowNanos) {
            long elapsedNanos = Math.min(nowNanos - updateNanos, MAX_UPDATE_INTERVAL_NANOS);
            updateNanos = nowNanos;
            double[] fractions = new double[shardControllers.size()];
            Arrays.setAll(fractions, shard -> updateShardFraction(topology, shard, elapsedNanos));
            var computed = new Refusals(
                    topology,
                    clusterController.updateFraction(reports.computeClusterDelayNanos(), elapsedNanos),
                    fractions);
            return computed.refusesAny() ? computed : null;
        }

        /** A request passes through the local worker of its shard, and then the worker of the site's replica. */
        private double updateShardFraction(Topology topology, int shard, long elapsedNanos) {
            int worker = topology.getWorker(shard);
            int replicaNode = topology.getNode(shard, NodeIds.getSite(localNode));
            long delayNanos = Math.max(
                    reports.getWorkerDelayNanos(localNode, worker), reports.getWorkerDelayNanos(replicaNode, worker));
            RefusalController controller = shardControllers.get(shard);
            if (!reports.hasReport(replicaNode)) {
                controller.resetIntegral();
            }
            return controller.updateFraction(delayNanos, elapsedNanos);
        }
    }
}
