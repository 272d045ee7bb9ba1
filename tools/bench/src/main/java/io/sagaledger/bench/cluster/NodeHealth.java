package io.sagaledger.bench.cluster;

import io.sagaledger.client.admin.AdminClient.Readiness;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReferenceArray;

/** The clients' shared view of the nodes. A node that failed a request is avoided until its {@code /readyz} answers 200. */
public final class NodeHealth implements AutoCloseable {
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(200);

    private final OperatorApi admin;
    private final AtomicReferenceArray<Readiness> states;
    private final ExecutorService probes = Executors.newVirtualThreadPerTaskExecutor();

    public NodeHealth(ClusterAccess cluster, OperatorApi admin) {
        this.admin = admin;
        states = new AtomicReferenceArray<>(
                cluster.getNodes().stream().map(_ -> Readiness.READY).toArray(Readiness[]::new));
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
