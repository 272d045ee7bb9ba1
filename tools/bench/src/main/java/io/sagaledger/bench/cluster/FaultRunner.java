package io.sagaledger.bench.cluster;

import io.sagaledger.bench.metrics.RunClock;
import io.sagaledger.client.admin.AdminClient;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Injects the scheduled faults in order, and measures how long returning nodes take to become ready. */
public final class FaultRunner implements AutoCloseable {
    private static final Duration READY_POLL_INTERVAL = Duration.ofMillis(250);
    /** A resumed node can report a stale "ready" until its timers run. */
    private static final Duration READY_POLL_DELAY = Duration.ofMillis(500);

    /**
     * A fault as it happened.
     *
     * @param readyMs for restart, resume and heal: until every target's {@code /readyz} answered 200
     */
    public record InjectedFault(
            double atS,
            String action,
            List<String> targets,
            @Nullable Long readyMs) {}

    private final TargetCluster cluster;
    private final OperatorApi admin;
    private final RunClock clock;
    private final List<InjectedFault> injectedFaults = new CopyOnWriteArrayList<>();
    private final ExecutorService executor = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("bench-fault").factory());
    private final CompletableFuture<@Nullable Void> completion = new CompletableFuture<>();

    public FaultRunner(TargetCluster cluster, OperatorApi admin, RunClock clock) {
        this.cluster = cluster;
        this.admin = admin;
        this.clock = clock;
    }

    public static void checkTargets(List<Fault> faults, ClusterAccess cluster) {
        for (String target : faults.stream()
                .filter(fault -> !fault.silencesBanks())
                .flatMap(fault -> fault.targets().stream())
                .toList()) {
            if (cluster.getNodes().stream()
                    .noneMatch(node -> node.id().equals(target) || node.site().equals(target))) {
                throw new IllegalArgumentException(
                        "fault target=%s is not a site or node of the cluster".formatted(target));
            }
        }
    }

    /** Starts the schedule. {@code listener} is called immediately before each fault. */
    public void startFaults(List<Fault> faults, Consumer<Fault> listener) {
        executor.execute(() -> {
            try {
                for (Fault fault : faults.stream()
                        .sorted(Comparator.comparingDouble(Fault::atSeconds))
                        .toList()) {
                    RunClock.sleepUntil(clock.toNanos(fault.atSeconds()));
                    listener.accept(fault);
                    injectFault(fault);
                }
                completion.complete(null);
            } catch (IOException | InterruptedException | RuntimeException exception) {
                completion.completeExceptionally(exception);
            }
        });
    }

    /** Returns true after the last fault, and throws if a fault could not be injected. */
    public boolean isFinished() throws IOException {
        if (completion.isCompletedExceptionally()) {
            throw new IOException(
                    "fault injection failed: " + completion.exceptionNow().getMessage(), completion.exceptionNow());
        }
        return completion.isDone();
    }

    public List<InjectedFault> getInjectedFaults() {
        return List.copyOf(injectedFaults);
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    private void injectFault(Fault fault) throws IOException, InterruptedException {
        long faultNanos = System.nanoTime();
        double atSeconds = clock.toReportSeconds(faultNanos);
        int faultIndex = injectedFaults.size();
        injectedFaults.add(new InjectedFault(atSeconds, fault.action(), fault.targets(), null));
        // The banks follow their own schedule.
        if (!fault.silencesBanks()) {
            cluster.injectFault(fault);
        }
        if (fault.endsOutage()) {
            var _ = executor.submit(() -> {
                waitUntilReady(fault);
                long readyMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - faultNanos);
                return injectedFaults.set(
                        faultIndex, new InjectedFault(atSeconds, fault.action(), fault.targets(), readyMillis));
            });
        }
    }

    private void waitUntilReady(Fault fault) throws InterruptedException {
        Thread.sleep(READY_POLL_DELAY);
        for (Node node : cluster.getAccess().getNodes()) {
            while ((fault.targets().isEmpty() || node.isTargetOf(fault))
                    && admin.probeNode(node) != AdminClient.Readiness.READY) {
                Thread.sleep(READY_POLL_INTERVAL);
            }
        }
    }
}
