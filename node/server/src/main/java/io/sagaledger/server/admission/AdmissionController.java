package io.sagaledger.server.admission;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.model.Request;
import io.sagaledger.replica.Topology;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.Sharding;
import io.sagaledger.replica.machine.WorkClass;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which new requests a node refuses in an overload. Every replica applies the writes of all sites, so all nodes exchange their
 * workers' and links' queue delays and their participants' demands, and derive the same limit per participant: the heaviest users are refused first,
 * and one below the limit is never refused. A worker that stays behind nevertheless has a hot shard, and its site applies a lower limit
 * to that worker's requests. A refusal is decided on the caller's thread, so it waits in no queue.
 */
public final class AdmissionController {
    private static final long CLUSTER_TARGET_NANOS = Duration.ofMillis(40).toNanos();
    private static final long LINK_TARGET_NANOS = Duration.ofMillis(150).toNanos();
    private static final long WORKER_TARGET_NANOS = Duration.ofMillis(200).toNanos();

    /** Bounds the reaction to a stall, after which a delay says nothing about the load. */
    private static final long MAX_REPORTED_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

    /** A node counts as overloaded for this long after its last refusal, so that a brief underload does not admit a new burst. */
    private static final long RECOVERY_NANOS = Duration.ofSeconds(4).toNanos();

    /** A longer interval between two updates is a pause of this process. */
    private static final long MAX_UPDATE_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

    /** The most that one participant may use, in the unit of {@link Demand}. */
    private record Limits(
            Topology topology,
            Map<Integer, Demand> demandsByParticipantId,
            double unlistedRate,
            double fairRate,
            double[] fairRatesByShard,
            int runawayId,
            double runawayRate) {
        double getAdmittedFraction(int participantId, double maxRate) {
            Demand demand = demandsByParticipantId.get(participantId);
            double rate = demand == null ? unlistedRate : demand.rate();
            return rate <= maxRate ? 1 : maxRate / rate;
        }

        double getAdmittedDecisionFraction(int participantId, double maxRate) {
            Demand demand = demandsByParticipantId.get(participantId);
            return demand == null ? 1 : demand.getAdmittedDecisionFraction(maxRate);
        }

        /** A transfer id can name a shard that does not exist. */
        double getFairRate(int shard) {
            return shard >= 0 && shard < fairRatesByShard.length ? fairRatesByShard[shard] : Double.POSITIVE_INFINITY;
        }
    }

    private final int localNode;
    private final List<WorkerDelay> workers;
    private final AtomicLongArray utilizationPercents;
    private final WorkerDelay links;
    private final LoadReports reports = new LoadReports();
    private final DemandMeter demandMeter;

    /** Null unless something is being refused. */
    private volatile @Nullable Limits limits;

    /** Exists while any node reports. It and the next field belong to the thread that calls {@link #updateLimits}. */
    private @Nullable Episode episode;

    private long overloadedUntilNanos = Long.MIN_VALUE;

    public AdmissionController(int localNode, int workerCount, long nowNanos) {
        this.localNode = localNode;
        workers = Stream.generate(() -> new WorkerDelay(nowNanos))
                .limit(workerCount)
                .toList();
        links = new WorkerDelay(nowNanos);
        utilizationPercents = new AtomicLongArray(workerCount);
        demandMeter = new DemandMeter(nowNanos);
    }

    /** Called by {@code worker} after each cycle. */
    public void recordQueueDelay(int worker, long delayNanos, long nowNanos) {
        workers.get(worker).recordCycle(delayNanos, nowNanos);
    }

    /** Called by {@code worker} with the recent fraction of time in which it was busy. */
    public void recordUtilization(int worker, double utilization) {
        utilizationPercents.setOpaque(worker, Math.round(100 * utilization));
    }

    /** Called by the consensus thread after each cycle, with the backlog of the node's fullest link to another site. */
    public void recordLinkDelay(long delayNanos, long nowNanos) {
        links.recordCycle(delayNanos, nowNanos);
    }

    public void recordReport(int node, byte[] report, long nowNanos) {
        reports.recordReport(node, LoadReport.decode(report), nowNanos);
    }

    /** Recomputes the limits, and returns the report for the other nodes, or null if there is nothing to report. */
    byte @Nullable [] updateLimits(Topology topology, long nowNanos) {
        Demands demands = demandMeter.measureDemands(nowNanos);
        var report = new LoadReport(
                nowNanos < overloadedUntilNanos
                        || links.isOverloaded()
                        || workers.stream().anyMatch(WorkerDelay::isOverloaded),
                demands.heaviest().stream().anyMatch(Demand::isSurging),
                workers.stream()
                        .mapToLong(AdmissionController::getReportedMicros)
                        .toArray(),
                IntStream.range(0, workers.size())
                        .mapToLong(utilizationPercents::get)
                        .toArray(),
                getReportedMicros(links),
                demands);
        reports.removeExpiredReports(nowNanos);
        reports.recordReport(localNode, report, nowNanos);
        if (!reports.anyMatch(any -> any.overloaded() || any.surging())) {
            episode = null;
            limits = null;
            return null;
        }
        if (episode == null) {
            episode = new Episode(topology.sharding().getGroupCount(), nowNanos);
        }
        limits = episode.computeLimits(topology, nowNanos);
        return report.encode();
    }

    private static long getReportedMicros(WorkerDelay delay) {
        return TimeUnit.NANOSECONDS.toMicros(Math.min(MAX_REPORTED_DELAY_NANOS, delay.getNanos()));
    }

    public boolean isLimiting() {
        return limits != null;
    }

    /** Decides at the gateway, before the request's shard is known, and counts it as demand. Call it once per request. */
    public boolean admitOperation(int participantId, WorkClass workClass, int cost) {
        Limits current = limits;
        boolean admitted = current == null
                || ThreadLocalRandom.current().nextDouble() < computeProbability(current, participantId, workClass);
        demandMeter.recordRequest(participantId, workClass, cost, admitted);
        return admitted;
    }

    private static double computeProbability(Limits current, int participantId, WorkClass workClass) {
        double maxRate = participantId == current.runawayId()
                ? Math.min(current.fairRate(), current.runawayRate())
                : current.fairRate();
        double fraction = current.getAdmittedFraction(participantId, maxRate);
        return switch (workClass) {
            case NEW_WRITE -> fraction;
            // Refused clients poll, and their polls would displace transfers.
            case READ, CUT -> fraction * fraction;
            case DECISION -> current.getAdmittedDecisionFraction(participantId, maxRate);
            // An operator must reach an overloaded cluster.
            case CONTROL_READ -> participantId == Principal.OPERATOR.participantId() ? 1 : fraction;
            case CONTROL_WRITE, CONTROL_CUT -> 1;
        };
    }

    /** Decides whether a request that the gateway has admitted is too much for the workers of its shards. */
    boolean shouldRefuse(Principal principal, Request request) {
        Limits current = limits;
        if (current == null || !isNewWork(request.getWorkClass())) {
            return false;
        }
        Sharding sharding = current.topology().sharding();
        double maxRate = current.getFairRate(request.getShard(sharding));
        if (request instanceof Request.Payment payment) {
            maxRate = Math.min(maxRate, current.getFairRate(sharding.getShard(payment.payee())));
        }
        return ThreadLocalRandom.current().nextDouble()
                >= current.getAdmittedFraction(principal.participantId(), maxRate);
    }

    private static boolean isNewWork(WorkClass workClass) {
        return workClass == WorkClass.NEW_WRITE || workClass == WorkClass.READ || workClass == WorkClass.CUT;
    }

    /** The controllers of one overload or surge. */
    private final class Episode {
        private final RefusalController clusterController = new RefusalController(CLUSTER_TARGET_NANOS);
        private final RefusalController linkController =
                new RefusalController(LINK_TARGET_NANOS, RefusalController.Gains.FOR_LINKS);
        private final RunawayLimiter runawayLimiter = new RunawayLimiter();
        private final List<RefusalController> shardControllers;
        private long updateNanos;

        Episode(int groupCount, long nowNanos) {
            shardControllers = Stream.generate(() -> new RefusalController(WORKER_TARGET_NANOS))
                    .limit(groupCount)
                    .toList();
            updateNanos = nowNanos;
        }

        @Nullable
        Limits computeLimits(Topology topology, long nowNanos) {
            long elapsedNanos = Math.min(nowNanos - updateNanos, MAX_UPDATE_INTERVAL_NANOS);
            updateNanos = nowNanos;
            Demands demands = reports.combineDemands();
            double fairRate = demands.computeFairRate(Math.max(
                    clusterController.updateFraction(
                            reports.computeClusterDelayNanos(LoadReport::overloaded), elapsedNanos),
                    linkController.updateFraction(
                            reports.computeLinkDelayNanos(LoadReport::overloaded), elapsedNanos)));
            double[] fairRatesByShard = new double[shardControllers.size()];
            Arrays.setAll(
                    fairRatesByShard,
                    shard -> demands.computeFairRate(updateShardFraction(topology, shard, elapsedNanos)));
            Demand runaway = demands.findRunaway();
            double runawayRate = runawayLimiter.updateRate(
                    runaway, computeFirstDelayNanos(), reports.computeClusterUtilization(), elapsedNanos);
            if (Double.isFinite(fairRate) || Arrays.stream(fairRatesByShard).anyMatch(Double::isFinite)) {
                overloadedUntilNanos = nowNanos + RECOVERY_NANOS;
            } else if (runaway == null || runawayRate >= runaway.rate()) {
                return null;
            }
            return new Limits(
                    topology,
                    demands.heaviest().stream().collect(Collectors.toMap(Demand::participantId, demand -> demand)),
                    demands.getUnlistedRate(),
                    fairRate,
                    fairRatesByShard,
                    runaway == null ? -1 : runaway.participantId(),
                    runawayRate);
        }

        /** Returns the delay of the workers or the links, however recent. A link's usual backlog is no delay. */
        private long computeFirstDelayNanos() {
            return Math.max(
                    reports.computeClusterDelayNanos(_ -> true),
                    reports.computeLinkDelayNanos(_ -> true) - LINK_TARGET_NANOS);
        }

        /** A request passes through the local worker of its shard, and then the worker of the site's replica. */
        private double updateShardFraction(Topology topology, int shard, long elapsedNanos) {
            int worker = topology.getWorker(shard);
            int replicaNode = topology.getNode(shard, NodeIds.getSite(localNode));
            long delayNanos = Math.max(
                    reports.getSustainedDelayNanos(localNode, worker),
                    reports.getSustainedDelayNanos(replicaNode, worker));
            RefusalController controller = shardControllers.get(shard);
            if (!reports.isOverloaded(replicaNode)) {
                controller.resetIntegral();
            }
            return controller.updateFraction(delayNanos, elapsedNanos);
        }
    }
}
