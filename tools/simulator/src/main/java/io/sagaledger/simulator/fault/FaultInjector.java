package io.sagaledger.simulator.fault;

import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;
import static io.sagaledger.simulator.runtime.Nanos.SECOND;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.simulator.cluster.NodeProcess;
import io.sagaledger.simulator.cluster.SimulatedCluster;
import io.sagaledger.simulator.cluster.SimulatedNode;
import io.sagaledger.simulator.runtime.Randoms;
import io.sagaledger.simulator.runtime.TaskGroup;
import io.sagaledger.simulator.runtime.TraceEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Injects overlapping faults. Each seed enables a random subset of the kinds, so that no kind always hides another. */
public final class FaultInjector {
    private static final long MIN_INTERVAL_NANOS = 200 * MILLISECOND;
    private static final long MAX_INTERVAL_NANOS = 2 * SECOND;
    private static final long MIN_DURATION_NANOS = 10 * MILLISECOND;
    private static final long MAX_DURATION_NANOS = 5 * SECOND;
    private static final long MAX_SECOND_FAULT_DELAY_NANOS = 400 * MILLISECOND;

    private final SimulatedCluster cluster;
    private final SplittableRandom random;
    private final TaskGroup timers;
    private final List<Fault> enabledFaults;
    private final long intervalNanos;
    private final @Nullable PlacementChanges placementChanges;
    private boolean secondFaultArmed;

    public FaultInjector(SimulatedCluster cluster, SplittableRandom random) {
        this.cluster = cluster;
        this.random = random;
        timers = new TaskGroup(cluster.getScheduler(), random.split(), "fault injector");
        boolean canMove = cluster.getNodes().size() > NodeIds.SITE_COUNT;
        placementChanges =
                canMove && random.nextBoolean() ? new PlacementChanges(cluster, random.split(), timers) : null;
        List<Fault> faults = new ArrayList<>(new NetworkFaults(cluster, random.split(), timers).listFaults());
        faults.addAll(new HostFaults(cluster, random.split(), timers).listFaults());
        faults.addAll(new DiskFaults(
                        cluster,
                        random.split(),
                        placementChanges == null ? SimulatedCluster.SITES : placementChanges.getDamageableSites())
                .listFaults());
        enabledFaults =
                Randoms.chooseElements(random, faults, (int) Randoms.generateLogUniform(random, 3, faults.size()));
        // A move needs four healthy replicas for a second or two, which frequent faults never allow.
        intervalNanos = placementChanges != null
                ? MAX_INTERVAL_NANOS
                : Randoms.generateLogUniform(random, MIN_INTERVAL_NANOS, MAX_INTERVAL_NANOS);
    }

    public void startFaults() {
        cluster.getNodes().forEach(node -> node.setTransitionListener(() -> onTransition(node)));
        injectPeriodicFault();
        if (placementChanges != null) {
            placementChanges.startLongOutage();
            placementChanges.requestChanges();
        }
    }

    /** Returns the sites in which a replica may be moving, and so may not count towards a majority. */
    public List<Integer> getMovingSites() {
        return placementChanges == null ? List.of() : placementChanges.getMovingSites();
    }

    /** Stops injecting and reverting faults. The active ones stay until the cluster is healed, except for CPU starvation. */
    public void stopFaults() {
        timers.cancelTasks();
        cluster.getNodes().stream()
                .map(SimulatedNode::findProcess)
                .filter(Objects::nonNull)
                .forEach(NodeProcess::endCpuStarvation);
    }

    private void injectPeriodicFault() {
        int shard = random.nextInt(cluster.getTopology().sharding().getGroupCount());
        injectFault(
                random.nextBoolean()
                        ? cluster.getLastLeader(shard)
                        : Randoms.chooseElement(random, cluster.getNodes()));
        secondFaultArmed = random.nextBoolean();
        timers.scheduleTask(random.nextLong(2 * intervalNanos), this::injectPeriodicFault);
    }

    /** Aims a second fault at a node that is taking over or catching up. */
    private void onTransition(SimulatedNode node) {
        if (secondFaultArmed) {
            secondFaultArmed = random.nextInt(3) == 0;
            timers.scheduleTask(
                    Randoms.generateLogUniform(random, MILLISECOND, MAX_SECOND_FAULT_DELAY_NANOS),
                    () -> injectFault(node));
        }
    }

    private void injectFault(SimulatedNode node) {
        Fault fault = Randoms.chooseElement(random, enabledFaults);
        cluster.getTrace().recordEvent(TraceEvent.FAULT_INJECTED, fault.name(), node);
        Runnable revert = fault.injector().apply(node);
        long durationNanos = random.nextBoolean()
                ? random.nextLong(MAX_DURATION_NANOS)
                : Randoms.generateLogUniform(random, MIN_DURATION_NANOS, MAX_DURATION_NANOS);
        timers.scheduleTask(durationNanos, () -> {
            cluster.getTrace().recordEvent(TraceEvent.FAULT_REVERTED, fault.name(), node);
            revert.run();
        });
    }
}
