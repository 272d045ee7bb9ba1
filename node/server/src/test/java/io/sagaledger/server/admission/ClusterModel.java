package io.sagaledger.server.admission;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.gateway.GatewayLimits;
import io.sagaledger.gateway.operation.ParticipantQueue;
import io.sagaledger.gateway.operation.ParticipantQueue.Outcome;
import io.sagaledger.gateway.operation.ParticipantQueue.Source;
import io.sagaledger.gateway.operation.ParticipantQueues;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.WorkClass;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntToLongFunction;

/**
 * One node per site, with the production controllers and queues, around a fluid model of the workers. A write causes a third of its work
 * at each of three commits. Batching adds a delay that grows with the utilization, the write windows hide a backlog beyond 300 ms, a
 * delay is measured one commit late, and a report arrives one interval after it was sent.
 */
final class ClusterModel {
    static final int CAPACITY_PER_SECOND = 50_000;

    private static final int STEP_MILLIS = 10;
    private static final int STEPS_PER_SECOND = 1_000 / STEP_MILLIS;
    private static final int STEPS_PER_COMMIT = 12;
    private static final long NANOS_PER_MILLI = 1_000_000;
    private static final int WORKER_COUNT = 3;
    private static final int SLOW_OWNER_SITE = 3;
    private static final long MAX_VISIBLE_DELAY_MILLIS = 300;
    private static final int MAX_OUTSTANDING_LINES = 200_000;

    /** The Java client's limit of unfinished operations. */
    private static final int MAX_RETRY_COUNT = 100_000;

    /** By node. */
    IntToLongFunction extraWorkerDelayMillis = _ -> 0;

    IntToLongFunction linkDelayMillis = _ -> 0;

    /** On one worker of every node. */
    long hotWorkerDelayMillis;

    /** On one worker of every node, all of whose shards {@link #SLOW_OWNER_SITE} owns. */
    long slowOwnerDelayMillis;

    int liveNodeCount = NodeIds.SITE_COUNT;
    double capacityPerSecond = CAPACITY_PER_SECOND;
    boolean settling;
    double backlog;
    double servedCount;
    long maxDelayMillis;

    private final List<AdmissionController> controllers = new ArrayList<>();
    private final List<ParticipantQueues> queues = new ArrayList<>();
    private final List<Client> clients = new ArrayList<>();
    private final List<Runnable> deliveries = new ArrayList<>();
    private final double[] futureWork = new double[3 * STEPS_PER_COMMIT];
    private final long[] recentDelaysMillis = new long[STEPS_PER_COMMIT];
    private final ArrayDeque<ParticipantQueue> outstandingWrites = new ArrayDeque<>();
    private final Random random = new Random(1);
    private double unreleasedCount;
    private double utilization;
    private int step;

    /** Offers the same rate at {@code nodeCount} nodes from {@code firstNode}, and offers delayed writes again. */
    final class Client {
        int ratePerSecond;
        int firstNode;
        int nodeCount = liveNodeCount;
        Source source = Source.STREAM;
        WorkClass workClass = WorkClass.NEW_WRITE;
        Principal principal = new Principal(clients.size() + 1, 1);
        long admittedCount;
        long delayedCount;
        long refusedCount;

        /** Whether it offers each refused write again after a second. */
        boolean retrying;

        private final long[][] retryCounts = new long[STEPS_PER_SECOND][NodeIds.SITE_COUNT];
        private final long[] unsentCounts = new long[NodeIds.SITE_COUNT];

        private long offerWrites() {
            long previousCount = admittedCount;
            for (int node = firstNode; node < firstNode + nodeCount; node++) {
                unsentCounts[node] += (long)
                        (ratePerSecond * 2 * random.nextDouble() / STEPS_PER_SECOND / nodeCount + random.nextDouble());
                unsentCounts[node] += retryCounts[step % STEPS_PER_SECOND][node];
                long previousRefusedCount = refusedCount;
                ParticipantQueue queue = queues.get(node).getQueue(principal);
                while (unsentCounts[node] > 0
                        && queue.getOutstandingCount() < MAX_OUTSTANDING_LINES
                        && offerWrite(queue)) {
                    unsentCounts[node]--;
                }
                retryCounts[step % STEPS_PER_SECOND][node] = retrying
                        ? Math.min(refusedCount - previousRefusedCount, MAX_RETRY_COUNT / STEPS_PER_SECOND / nodeCount)
                        : 0;
            }
            return admittedCount - previousCount;
        }

        /** Returns whether every node would repeat the writes that a shard refuses. */
        boolean isBelowHeaviest() {
            return queues.stream().allMatch(node -> node.getQueue(principal).isBelowHeaviest());
        }

        private boolean offerWrite(ParticipantQueue queue) {
            Outcome outcome = queue.admitOperation(workClass, 0, source);
            switch (outcome) {
                case ADMITTED -> {
                    admittedCount++;
                    queue.acquireOperation(getNowNanos(), true);
                    outstandingWrites.add(queue);
                }
                case DELAYED -> delayedCount++;
                case REFUSED -> refusedCount++;
            }
            return outcome != Outcome.DELAYED;
        }
    }

    ClusterModel() {
        for (int node = 0; node < NodeIds.SITE_COUNT; node++) {
            controllers.add(new AdmissionController(NodeIds.of(node, 0), WORKER_COUNT, 0));
            queues.add(new ParticipantQueues(GatewayLimits.DEFAULT, this::getNowNanos));
        }
    }

    Client addClient(int ratePerSecond) {
        Client client = new Client();
        client.ratePerSecond = ratePerSecond;
        clients.add(client);
        return client;
    }

    /** Resets {@link #servedCount} and {@link #maxDelayMillis} first. */
    void runForSeconds(double seconds) {
        servedCount = 0;
        maxDelayMillis = 0;
        for (long remainingCount = Math.round(seconds * STEPS_PER_SECOND); remainingCount > 0; remainingCount--) {
            step++;
            serveWrites(clients.stream().mapToLong(Client::offerWrites).sum());
            long delayMillis =
                    (long) (1_000 * backlog / Math.max(1, capacityPerSecond) + 50 * Math.pow(utilization, 3));
            maxDelayMillis = Math.max(maxDelayMillis, delayMillis);
            if (getNowNanos() % LoadReporter.INTERVAL.toNanos() == 0) {
                exchangeReports(Math.min(MAX_VISIBLE_DELAY_MILLIS, recentDelaysMillis[step % STEPS_PER_COMMIT]));
            }
            recentDelaysMillis[step % STEPS_PER_COMMIT] = delayMillis;
        }
    }

    boolean isSaturated() {
        return controllers.getFirst().isClusterSaturated();
    }

    private void serveWrites(long admittedCount) {
        for (int commit = 0; commit < 3; commit++) {
            futureWork[(step + commit * STEPS_PER_COMMIT) % futureWork.length] += admittedCount / 3.0;
        }
        backlog += futureWork[step % futureWork.length];
        futureWork[step % futureWork.length] = 0;
        double served = Math.min(backlog, capacityPerSecond / STEPS_PER_SECOND);
        backlog -= served;
        servedCount += served;
        utilization += (served * STEPS_PER_SECOND / Math.max(1, capacityPerSecond) - utilization) * STEP_MILLIS / 500;
        for (unreleasedCount = Math.min(unreleasedCount + served, outstandingWrites.size());
                unreleasedCount >= 1;
                unreleasedCount--) {
            outstandingWrites.remove().releaseOperations(1);
        }
    }

    private void exchangeReports(long delayMillis) {
        deliveries.forEach(Runnable::run);
        deliveries.clear();
        for (int node = 0; node < liveNodeCount; node++) {
            AdmissionController controller = controllers.get(node);
            for (int worker = 0; worker < WORKER_COUNT; worker++) {
                long workerDelayMillis = delayMillis
                        + extraWorkerDelayMillis.applyAsLong(node)
                        + (worker == 0 ? hotWorkerDelayMillis : 0);
                long ownerDelayMillis = worker == 0 ? slowOwnerDelayMillis : 0;
                long[] delaysNanos = new long[NodeIds.SITE_COUNT];
                Arrays.setAll(
                        delaysNanos,
                        site -> NANOS_PER_MILLI
                                * (workerDelayMillis + (site == SLOW_OWNER_SITE ? 0 : ownerDelayMillis)));
                controller.recordWorkerLoad(
                        worker,
                        new WorkerLoad(
                                delaysNanos, utilization, outstandingWrites.size() / liveNodeCount / WORKER_COUNT));
            }
            controller.recordLinkDelay(NANOS_PER_MILLI * linkDelayMillis.applyAsLong(node));
            byte[] report = controller.updateRates(queues.get(node), true, settling, getNowNanos());
            int sender = NodeIds.of(node, 0);
            if (report != null) {
                deliveries.add(
                        () -> controllers.forEach(receiver -> receiver.recordReport(sender, report, getNowNanos())));
            }
        }
    }

    private long getNowNanos() {
        return NANOS_PER_MILLI * STEP_MILLIS * step;
    }
}
