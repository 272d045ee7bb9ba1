package io.sagaledger.server;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.protocol.Request;
import io.sagaledger.shard.Topology;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses new requests for the shards of overloaded workers. A worker's load comes from every gateway, so the nodes of a site
 * exchange reports: one byte per worker, with the percentage to refuse. Thread-safe, so that a refusal waits in no queue.
 */
final class LoadShedder {
    private static final int PERCENT = 100;
    private static final long REPORT_LIFETIME_NANOS = Duration.ofSeconds(1).toNanos();

    private record Report(byte[] percentagesByWorker, long receivedNanos) {}

    private record Refusals(Topology topology, byte[] percentagesByShard, int gatewayPercentage) {
        /** A transfer id can name a shard that does not exist. */
        int getPercentage(int shard) {
            return shard >= 0 && shard < percentagesByShard.length ? percentagesByShard[shard] : 0;
        }
    }

    private final int localNode;
    private final List<RefusalController> controllers;
    private final Map<Integer, Report> reportsByNode = new ConcurrentHashMap<>();

    /** Null unless a node of this site has reported an overload within the lifetime of a report. */
    private volatile @Nullable Refusals refusals;

    LoadShedder(int localNode, int workerCount, long nowNanos) {
        this.localNode = localNode;
        controllers = Stream.generate(() -> new RefusalController(nowNanos))
                .limit(workerCount)
                .toList();
    }

    /** Called by {@code worker} after each cycle. */
    void recordQueueDelay(int worker, long delayNanos, long nowNanos) {
        controllers.get(worker).recordQueueDelay(delayNanos, isOverloaded(), nowNanos);
    }

    boolean isOverloaded() {
        return refusals != null;
    }

    void recordReport(int node, byte[] percentagesByWorker, long nowNanos) {
        reportsByNode.put(node, new Report(percentagesByWorker, nowNanos));
    }

    /** Recomputes what to refuse, and returns the report for the site's other nodes, or null if no local worker is overloaded. */
    byte @Nullable [] updateRefusals(Topology topology, long nowNanos) {
        byte[] localPercentages = new byte[controllers.size()];
        boolean overloaded = false;
        for (int worker = 0; worker < localPercentages.length; worker++) {
            localPercentages[worker] =
                    (byte) Math.round(PERCENT * controllers.get(worker).getRefusedFraction());
            overloaded |= localPercentages[worker] > 0;
        }
        // Zero percentages replace the previous report but keep its time, so that it expires.
        Report previous = reportsByNode.get(localNode);
        if (overloaded) {
            recordReport(localNode, localPercentages, nowNanos);
        } else if (previous != null) {
            recordReport(localNode, localPercentages, previous.receivedNanos());
        }
        reportsByNode.values().removeIf(report -> nowNanos - report.receivedNanos() > REPORT_LIFETIME_NANOS);
        refusals = reportsByNode.isEmpty() ? null : computeRefusals(topology, localPercentages);
        return reportsByNode.containsKey(localNode) ? localPercentages : null;
    }

    /** A request passes through the local worker of its shard, and then the worker of the site's replica. */
    private Refusals computeRefusals(Topology topology, byte[] localPercentages) {
        byte[] percentagesByShard = new byte[topology.sharding().getGroupCount()];
        for (int shard = 0; shard < percentagesByShard.length; shard++) {
            int worker = topology.getWorker(shard);
            Report report = reportsByNode.get(topology.getNode(shard, NodeIds.getSite(localNode)));
            percentagesByShard[shard] = (byte)
                    Math.max(localPercentages[worker], report == null ? 0 : report.percentagesByWorker()[worker]);
        }
        return new Refusals(topology, percentagesByShard, computeGatewayPercentage());
    }

    /** Returns the second highest percentage in the site, so that a single busy worker refuses only its own shards' requests. */
    private int computeGatewayPercentage() {
        int highest = 0;
        int secondHighest = 0;
        for (Report report : reportsByNode.values()) {
            for (byte percentage : report.percentagesByWorker()) {
                secondHighest = Math.max(secondHighest, Math.min(highest, percentage));
                highest = Math.max(highest, percentage);
            }
        }
        return secondHighest;
    }

    /** Returns the fraction that the gateway refuses cheaply, before it knows a request's shard. */
    double getGatewayRefusedFraction() {
        Refusals current = refusals;
        return current == null ? 0 : (double) current.gatewayPercentage() / PERCENT;
    }

    /** Decides on a request that the gateway has admitted. */
    boolean shouldRefuse(Request request) {
        Refusals current = refusals;
        if (current == null || !isNewWork(request)) {
            return false;
        }
        int percentage = current.getPercentage(current.topology().getShard(request));
        if (request instanceof Request.CreateTransfer transfer) {
            int payeeShard = current.topology().sharding().getShard(transfer.payee());
            percentage = Math.max(percentage, current.getPercentage(payeeShard));
        }
        return percentage > current.gatewayPercentage()
                && ThreadLocalRandom.current().nextInt(current.gatewayPercentage(), PERCENT) < percentage;
    }

    /** Decisions and the local reads that authorize them finish admitted sagas, and an operator must reach an overloaded cluster. */
    private static boolean isNewWork(Request request) {
        if (request instanceof Request.Read read) {
            return read instanceof Request.ListEntries
                    || (read.confirmed()
                            && (read instanceof Request.ForAccount || read instanceof Request.ForTransfer));
        }
        return request instanceof Request.ForAccount || request instanceof Request.GetAccounts;
    }
}
