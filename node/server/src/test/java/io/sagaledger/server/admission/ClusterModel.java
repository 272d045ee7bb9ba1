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
import java.util.List;
import java.util.function.IntToLongFunction;

/**
 * One node per site, with the production controllers and queues, around a fluid model of the workers. A write causes a third of its work
 * at each of three commits, and a report arrives one interval after it was sent.
 */
final class ClusterModel {
    static final int CAPACITY_PER_SECOND = 50_000;

    private static final int STEP_MILLIS = 10;
    private static final int STEPS_PER_SECOND = 1_000 / STEP_MILLIS;
    private static final int STEPS_PER_COMMIT = 10;
    private static final long NANOS_PER_MILLI = 1_000_000;

    /** By node. */
    IntToLongFunction extraWorkerDelayMillis = _ -> 0;

    IntToLongFunction linkDelayMillis = _ -> 0;
    int liveNodeCount = NodeIds.SITE_COUNT;
    boolean settling;
    double backlog;
    double servedCount;
    long maxDelayMillis;

    private final List<AdmissionController> controllers = new ArrayList<>();
    private final List<ParticipantQueues> queues = new ArrayList<>();
    private final List<Client> clients = new ArrayList<>();
    private final List<Runnable> deliveries = new ArrayList<>();
    private final double[] futureWork = new double[3 * STEPS_PER_COMMIT];
    private final ArrayDeque<ParticipantQueue> outstandingWrites = new ArrayDeque<>();
    private double unreleasedCount;
    private int step;

    /** Offers the same rate at each of the first {@code nodeCount} nodes. */
    final class Client {
        int ratePerSecond;
        int nodeCount = liveNodeCount;
        Source source = Source.STREAM;
        WorkClass workClass = WorkClass.NEW_WRITE;
        long admittedCount;
        long delayedCount;
        long refusedCount;
        private final Principal principal = new Principal(clients.size() + 1, 1);

        private long offerWrites() {
            long previousCount = admittedCount;
            for (int node = 0; node < nodeCount; node++) {
                ParticipantQueue queue = queues.get(node).getQueue(principal);
                for (int count = ratePerSecond / STEPS_PER_SECOND / nodeCount; count > 0; count--) {
                    Outcome outcome = queue.admitOperation(workClass, 0, source);
                    if (outcome == Outcome.ADMITTED) {
                        admittedCount++;
                        queue.acquireOperation(getNowNanos(), true);
                        outstandingWrites.add(queue);
                    }
                    delayedCount += outcome == Outcome.DELAYED ? 1 : 0;
                    refusedCount += outcome == Outcome.REFUSED ? 1 : 0;
                }
            }
            return admittedCount - previousCount;
        }
    }

    ClusterModel() {
        for (int node = 0; node < NodeIds.SITE_COUNT; node++) {
            controllers.add(new AdmissionController(NodeIds.of(node, 0), 2, 0));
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
    void runForSeconds(int seconds) {
        servedCount = 0;
        maxDelayMillis = 0;
        for (int remainingCount = seconds * STEPS_PER_SECOND; remainingCount > 0; remainingCount--) {
            step++;
            long admittedCount = clients.stream().mapToLong(Client::offerWrites).sum();
            for (int commit = 0; commit < 3; commit++) {
                futureWork[(step + commit * STEPS_PER_COMMIT) % futureWork.length] += admittedCount / 3.0;
            }
            backlog += futureWork[step % futureWork.length];
            futureWork[step % futureWork.length] = 0;
            double served = Math.min(backlog, (double) CAPACITY_PER_SECOND / STEPS_PER_SECOND);
            backlog -= served;
            servedCount += served;
            for (unreleasedCount = Math.min(unreleasedCount + served, outstandingWrites.size());
                    unreleasedCount >= 1;
                    unreleasedCount--) {
                outstandingWrites.remove().releaseOperation();
            }
            long delayMillis = (long) (1_000 * backlog / CAPACITY_PER_SECOND);
            maxDelayMillis = Math.max(maxDelayMillis, delayMillis);
            if (getNowNanos() % LoadReporter.INTERVAL.toNanos() == 0) {
                exchangeReports(delayMillis);
            }
        }
    }

    private void exchangeReports(long delayMillis) {
        deliveries.forEach(Runnable::run);
        deliveries.clear();
        for (int node = 0; node < liveNodeCount; node++) {
            AdmissionController controller = controllers.get(node);
            for (int worker = 0; worker < 2; worker++) {
                controller.recordQueueDelay(
                        worker, NANOS_PER_MILLI * (delayMillis + extraWorkerDelayMillis.applyAsLong(node)));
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
