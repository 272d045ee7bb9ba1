package io.sagaledger.bench.cluster;

import io.sagaledger.client.admin.AdminClient.Readiness;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicReferenceArray;

/** The clients' shared view of the nodes. A node that failed a request is avoided until its {@code /readyz} answers 200. */
public final class NodeHealth implements AutoCloseable {
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(200);

    private final OperatorApi admin;
    private final AtomicReferenceArray<Readiness> states;
    private final AtomicIntegerArray failedCheckCounts;
    private final List<Node> nodes;
    private final ExecutorService probes = Executors.newVirtualThreadPerTaskExecutor();

    public NodeHealth(ClusterAccess cluster, OperatorApi admin) {
        this.admin = admin;
        nodes = cluster.getNodes();
        failedCheckCounts = new AtomicIntegerArray(nodes.size());
        states = new AtomicReferenceArray<>(
                cluster.getNodes().stream().map(_ -> Readiness.READY).toArray(Readiness[]::new));
    }

    /** Probes every node from now on, as a load balancer does, for clients that cannot tell a slow answer from a silent node. */
    public void startHealthChecks() {
        for (Node node : nodes) {
            var _ = probes.submit(() -> {
                while (!probes.isShutdown()) {
                    Thread.sleep(PROBE_INTERVAL);
                    Readiness state = admin.probeNode(node);
                    failedCheckCounts.updateAndGet(node.index(), count -> state == Readiness.READY ? 0 : count + 1);
                    if (state != Readiness.READY) {
                        markFailed(node, state);
                    }
                }
                return null;
            });
        }
    }

    /** Unlike {@link #isReady}, this is not affected by a single failed request. */
    public boolean failsHealthCheck(Node node) {
        return failedCheckCounts.get(node.index()) > 0;
    }

    public boolean isReady(Node node) {
        return states.get(node.index()) == Readiness.READY;
    }

    public boolean isHealthier(Node node, Node other) {
        return states.get(node.index()).compareTo(states.get(other.index())) < 0;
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
