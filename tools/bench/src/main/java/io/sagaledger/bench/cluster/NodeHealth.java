package io.sagaledger.bench.cluster;

import io.sagaledger.client.admin.AdminClient.Readiness;
import io.sagaledger.client.admin.ProbeLatency;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicReferenceArray;

/** The clients' shared view of the nodes. A node that failed a request is avoided until its {@code /readyz} answers 200. Within a site, so is one that answers it late. */
public final class NodeHealth implements AutoCloseable {
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(200);

    private final OperatorApi admin;
    private final AtomicReferenceArray<Readiness> states;
    private final AtomicIntegerArray failedCheckCounts;
    private final List<Node> nodes;
    private final List<List<Node>> sites;
    private final List<ProbeLatency> latencies;
    private final AtomicIntegerArray slowFlags;
    private volatile boolean checksHealth;
    private final ExecutorService probes = Executors.newVirtualThreadPerTaskExecutor();

    public NodeHealth(ClusterAccess cluster, OperatorApi admin) {
        this.admin = admin;
        nodes = cluster.getNodes();
        sites = cluster.getSites();
        latencies = nodes.stream().map(_ -> new ProbeLatency()).toList();
        slowFlags = new AtomicIntegerArray(nodes.size());
        failedCheckCounts = new AtomicIntegerArray(nodes.size());
        states = new AtomicReferenceArray<>(
                cluster.getNodes().stream().map(_ -> Readiness.READY).toArray(Readiness[]::new));
    }

    /** Makes a failed probe count like a failed request, for clients that cannot tell a slow answer from a silent node. */
    public void enableHealthChecks() {
        checksHealth = true;
    }

    /** Probes every node from now on, as a load balancer does. */
    public void startProbes() {
        for (Node node : nodes) {
            var _ = probes.submit(() -> {
                while (!probes.isShutdown()) {
                    Thread.sleep(PROBE_INTERVAL);
                    probeNode(node);
                }
                return null;
            });
        }
    }

    private void probeNode(Node node) throws InterruptedException {
        long startNanos = System.nanoTime();
        Readiness state = admin.probeNode(node);
        ProbeLatency latency = latencies.get(node.index());
        if (state == Readiness.READY) {
            latency.recordSample(System.nanoTime() - startNanos);
        }
        // The lower median leaves at least half of a site's nodes in use, whose latency rises with the load that they
        // take over.
        long[] siteNanos = sites.get(node.siteIndex()).stream()
                .mapToLong(other -> latencies.get(other.index()).getHighNanos())
                .sorted()
                .toArray();
        boolean slow = state != Readiness.READY || latency.exceedsReference(siteNanos[(siteNanos.length - 1) / 2]);
        slowFlags.set(node.index(), slow ? 1 : 0);
        if (checksHealth) {
            failedCheckCounts.updateAndGet(node.index(), count -> state == Readiness.READY ? 0 : count + 1);
            if (state != Readiness.READY) {
                markFailed(node, state);
            }
        }
    }

    /** Returns whether {@code node} is ready, has passed its latest probe, and is not much slower than the others of its site. */
    public boolean isFast(Node node) {
        return isReady(node) && slowFlags.get(node.index()) == 0;
    }

    /** Unlike {@link #isReady}, this is not affected by a single failed request. */
    public boolean failsHealthCheck(Node node) {
        return failedCheckCounts.get(node.index()) > 0;
    }

    public boolean isReady(Node node) {
        return states.get(node.index()) == Readiness.READY;
    }

    public boolean isHealthier(Node node, Node other) {
        return states.get(node.index()).compareTo(states.get(other.index())) < 0 || (isFast(node) && !isFast(other));
    }

    public void markFailed(Node node, Readiness state) {
        if (isReady(node) && states.compareAndSet(node.index(), Readiness.READY, state)) {
            var _ = probes.submit(() -> {
                probeUntilReady(node);
                return null;
            });
        }
    }

    @Override
    public void close() {
        probes.shutdownNow();
    }

    private void probeUntilReady(Node node) throws InterruptedException {
        Readiness state;
        do {
            Thread.sleep(PROBE_INTERVAL);
            state = admin.probeNode(node);
            states.set(node.index(), state);
        } while (state != Readiness.READY);
    }
}
