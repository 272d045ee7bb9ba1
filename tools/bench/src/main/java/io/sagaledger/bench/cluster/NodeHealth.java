package io.sagaledger.bench.cluster;

import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReferenceArray;

/** The clients' shared view of the nodes. A node that failed a request is avoided until its {@code /readyz} answers 200. */
public final class NodeHealth implements AutoCloseable {
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(200);

    /** Ordered from best to worst. */
    public enum State {
        READY,
        NOT_READY,
        UNREACHABLE
    }

    private final AdminClient admin;
    private final AtomicReferenceArray<State> states;
    private final ExecutorService probes = Executors.newVirtualThreadPerTaskExecutor();

    public NodeHealth(ClusterAccess cluster, AdminClient admin) {
        this.admin = admin;
        states = new AtomicReferenceArray<>(
                cluster.getNodes().stream().map(_ -> State.READY).toArray(State[]::new));
    }

    public boolean isReady(Node node) {
        return states.get(node.index()) == State.READY;
    }

    public boolean isHealthier(Node node, Node other) {
        return states.get(node.index()).compareTo(states.get(other.index())) < 0;
    }

    public void markFailed(Node node, State state) {
        if (isReady(node) && states.compareAndSet(node.index(), State.READY, state)) {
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
        State state;
        do {
            Thread.sleep(PROBE_INTERVAL);
            state = admin.probeNode(node);
            states.set(node.index(), state);
        } while (state != State.READY);
    }
}
