package io.sagaledger.replica.admission;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.replica.HostConfig;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.RequestRow;
import io.sagaledger.replica.machine.RequestSource;
import io.sagaledger.replica.machine.WorkClass;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;

/**
 * The windows and queues of five workers, whose writes share one first-in, first-out bottleneck. A transfer needs it once for its first
 * commit and once, a commit later, for its credit. Batching adds a delay that grows with the utilization, and each site has another latency.
 */
final class ClusterModel {
    static final int CAPACITY_PER_SECOND = 100_000;

    static final int STEP_MILLIS = 5;
    private static final int STEPS_PER_SECOND = 1_000 / STEP_MILLIS;
    private static final int STEPS_PER_TICK = 4;
    private static final int STEPS_PER_COMMIT = 24;
    private static final long NANOS_PER_MILLI = 1_000_000;
    private static final int MAX_OUTSTANDING_LINES = 200_000;

    /** The Java client's limit of unfinished operations. */
    private static final int MAX_RETRY_COUNT = 100_000;

    /** By site. Load has not caused it. */
    IntToLongFunction extraDelayMillis = _ -> 0;

    /** On the first shard, in every site. */
    long hotShardDelayMillis;

    double capacityPerSecond = CAPACITY_PER_SECOND;

    /** Work that precedes all further writes, in writes. */
    double backlog;

    double servedCount;
    long maxDelayMillis;

    private final int shardCount;
    private final List<Replica> replicas = new ArrayList<>();
    private final List<Client> clients = new ArrayList<>();
    private final double[] futureWork = new double[STEPS_PER_COMMIT];
    private final ArrayDeque<Write> queuedWrites = new ArrayDeque<>();
    private final Random random = new Random(1);
    private double completedWork;
    private double utilization;
    private int step;

    private static final class Write {
        final Replica replica;
        final Client client;
        final SenderLoad sender;
        final int windowSize;
        final long forwardedNanos;
        final double endWork;
        long appliedNanos;

        Write(Replica replica, Client client, SenderLoad sender, long forwardedNanos, double endWork) {
            this.replica = replica;
            this.client = client;
            this.sender = sender;
            windowSize = replica.window.getSize();
            this.forwardedNanos = forwardedNanos;
            this.endWork = endWork;
        }
    }

    /** Offers the same rate at {@code siteCount} sites from {@code firstSite}. */
    final class Client {
        int ratePerSecond;
        int firstSite;
        int siteCount = NodeIds.SITE_COUNT;
        RequestSource source = RequestSource.STREAM;
        WorkClass workClass = WorkClass.NEW_WRITE;
        Principal principal = new Principal(clients.size() + 1, 1);
        long admittedCount;
        long refusedCount;

        /** The refusals of the shards after the first. */
        long coldShardRefusedCount;

        /** The longest wait in a queue during the latest run. */
        long maxWaitMillis;

        /** Whether it offers each refused write again after a second. */
        boolean retrying;

        private final int index = clients.size();
        private final long[] retryCounts = new long[STEPS_PER_SECOND];
        private int outstandingCount;

        private void offerWrites() {
            long count = (long) (ratePerSecond * 2 * random.nextDouble() / STEPS_PER_SECOND + random.nextDouble())
                    + retryCounts[step % STEPS_PER_SECOND];
            retryCounts[step % STEPS_PER_SECOND] = 0;
            if (count == 0) {
                return;
            }
            RequestRow row = Requests.createRow(principal, workClass, source, 1);
            for (; count > 0 && outstandingCount < MAX_OUTSTANDING_LINES * siteCount; count--) {
                outstandingCount++;
                replicas.get(firstSite * shardCount + random.nextInt(siteCount * shardCount))
                        .submitWrite(row, this);
            }
        }

        private void recordRefusal(int shard) {
            outstandingCount--;
            // The gateway repeats a write that can wait.
            if (!source.canWait()) {
                refusedCount++;
                coldShardRefusedCount += shard == 0 ? 0 : 1;
            }
            if (retrying && retryCounts[step % STEPS_PER_SECOND] < MAX_RETRY_COUNT / STEPS_PER_SECOND) {
                retryCounts[step % STEPS_PER_SECOND]++;
            }
        }
    }

    private final class Replica implements FairQueue.Handler {
        final int site;
        final int shard;
        final WriteAdmission admission;
        final WriteWindow window;
        final ArrayDeque<Write> committedWrites = new ArrayDeque<>();

        Replica(int site, int shard, SurgeDetector surges) {
            admission = new WriteAdmission(HostConfig.DEFAULT_MIN_WRITE_WINDOW, surges, this, 0);
            window = admission.getWindow();
            this.site = site;
            this.shard = shard;
        }

        void submitWrite(RequestRow row, Client client) {
            boolean admitsNow = admission.getWaitingCount() == 0 && admission.hasRoom();
            admission.submitWrite(row, client.index, getNowNanos(), admitsNow, getNowNanos());
        }

        @Override
        public void onAdmitted(RequestRow row, int clientIndex, long arrivalNanos, SenderLoad sender) {
            Client client = clients.get(clientIndex);
            client.admittedCount++;
            client.maxWaitMillis = Math.max(client.maxWaitMillis, (getNowNanos() - arrivalNanos) / NANOS_PER_MILLI);
            window.addWeight(1);
            backlog += 0.5;
            futureWork[step % STEPS_PER_COMMIT] += 0.5;
            queuedWrites.add(new Write(this, client, sender, getNowNanos(), completedWork + backlog));
        }

        @Override
        public void onRefused(int clientIndex, long arrivalNanos) {
            clients.get(clientIndex).recordRefusal(shard);
        }

        long getLatencyMillis() {
            return 80
                    + 20L * ((site + shard) % NodeIds.SITE_COUNT)
                    + extraDelayMillis.applyAsLong(site)
                    + (shard == 0 ? hotShardDelayMillis : 0);
        }

        void runCycle() {
            long nowNanos = getNowNanos();
            while (!committedWrites.isEmpty() && committedWrites.element().appliedNanos <= nowNanos) {
                Write write = committedWrites.remove();
                write.client.outstandingCount--;
                admission.recordLatency(nowNanos - write.forwardedNanos, 1, write.windowSize, write.sender);
                window.removeWeight(1);
                for (int otherSite = 0; otherSite < NodeIds.SITE_COUNT; otherSite++) {
                    replicas.get(otherSite * shardCount + shard)
                            .admission
                            .countAppliedWrite(write.client.principal.participantId(), write.client.workClass);
                }
            }
            if (step % STEPS_PER_TICK == 1) {
                window.onTick(1, -1, shardCount, nowNanos / NANOS_PER_MILLI, nowNanos);
                admission.onTick(nowNanos);
            }
            while (admission.getWaitingCount() > 0 && admission.hasRoom()) {
                admission.admitWaitingWrite(nowNanos);
            }
        }
    }

    ClusterModel(int shardCount) {
        this.shardCount = shardCount;
        for (int site = 0; site < NodeIds.SITE_COUNT; site++) {
            var surges = new SurgeDetector();
            for (int shard = 0; shard < shardCount; shard++) {
                replicas.add(new Replica(site, shard, surges));
            }
        }
    }

    Client addClient(int ratePerSecond) {
        Client client = new Client();
        client.ratePerSecond = ratePerSecond;
        clients.add(client);
        return client;
    }

    /** Adds a client whose single requests are refused instead of delayed. */
    Client addClientAt(int site, int ratePerSecond) {
        Client client = addClient(ratePerSecond);
        client.source = RequestSource.SINGLE_REQUEST;
        client.firstSite = site;
        client.siteCount = 1;
        return client;
    }

    List<Client> addClients(int count, int totalRatePerSecond) {
        return Stream.generate(() -> addClient(totalRatePerSecond / count))
                .limit(count)
                .toList();
    }

    static long countRefusals(List<Client> clients) {
        return clients.stream().mapToLong(client -> client.refusedCount).sum();
    }

    /** Resets {@link #servedCount}, {@link #maxDelayMillis} and each {@link Client#maxWaitMillis} first. */
    void runForSeconds(double seconds) {
        servedCount = 0;
        maxDelayMillis = 0;
        clients.forEach(client -> client.maxWaitMillis = 0);
        for (long remainingCount = Math.round(seconds * STEPS_PER_SECOND); remainingCount > 0; remainingCount--) {
            step++;
            backlog += futureWork[step % STEPS_PER_COMMIT];
            futureWork[step % STEPS_PER_COMMIT] = 0;
            replicas.forEach(Replica::runCycle);
            clients.forEach(Client::offerWrites);
            serveWrites();
        }
    }

    private void serveWrites() {
        double served = Math.min(backlog, capacityPerSecond / STEPS_PER_SECOND);
        backlog -= served;
        servedCount += served;
        completedWork += served;
        utilization += (served * STEPS_PER_SECOND / capacityPerSecond - utilization) * STEP_MILLIS / 500;
        double batchingMillis = 50 * Math.pow(utilization, 3);
        maxDelayMillis = Math.max(maxDelayMillis, (long) (1_000 * backlog / capacityPerSecond + batchingMillis));
        while (!queuedWrites.isEmpty() && queuedWrites.element().endWork <= completedWork + 1e-3) {
            Write write = queuedWrites.remove();
            write.appliedNanos =
                    getNowNanos() + (long) (NANOS_PER_MILLI * (write.replica.getLatencyMillis() + batchingMillis));
            write.replica.committedWrites.add(write);
        }
    }

    private long getNowNanos() {
        return NANOS_PER_MILLI * STEP_MILLIS * step;
    }
}
