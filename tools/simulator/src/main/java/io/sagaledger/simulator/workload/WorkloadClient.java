package io.sagaledger.simulator.workload;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.model.Request;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.simulator.cluster.SimulatedCluster;
import io.sagaledger.simulator.cluster.SimulatedNode;
import io.sagaledger.simulator.history.Operation;
import io.sagaledger.simulator.history.RecordingClient;
import io.sagaledger.simulator.runtime.Randoms;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Sends the requests of a workload while it runs, and reports every response to one listener. */
final class WorkloadClient {
    private final SimulatedCluster cluster;
    private final RecordingClient client;
    private final SplittableRandom random;
    private final Consumer<Operation> responseListener;
    private boolean running;

    WorkloadClient(
            SimulatedCluster cluster,
            RecordingClient client,
            SplittableRandom random,
            Consumer<Operation> responseListener) {
        this.cluster = cluster;
        this.client = client;
        this.random = random;
        this.responseListener = responseListener;
    }

    void setRunning(boolean running) {
        this.running = running;
    }

    boolean isRunning() {
        return running;
    }

    /** Runs {@code task} at random intervals with the mean {@code intervalNanos}, except while the workload is suspended. */
    void repeatTask(long intervalNanos, Runnable task) {
        cluster.getScheduler().scheduleTask(random.nextLong(2 * intervalNanos), () -> repeatTask(intervalNanos, task));
        if (running) {
            task.run();
        }
    }

    /** Sends {@code request} to a random node. {@code onResult} runs if this attempt gets a definite answer. */
    void scheduleRequest(long delayNanos, Principal principal, Request request, Consumer<Operation> onResult) {
        cluster.getScheduler()
                .scheduleTask(Math.max(0, delayNanos), () -> submitRequest(chooseNode(), principal, request, onResult));
    }

    void submitRequest(SimulatedNode node, Principal principal, Request request, Consumer<Operation> onResult) {
        if (running) {
            client.submitRequest(node, principal, request, operation -> {
                responseListener.accept(operation);
                if (operation.hasResult()) {
                    onResult.accept(operation);
                }
            });
        }
    }

    SimulatedNode chooseNode() {
        return Randoms.chooseElement(random, cluster.getNodes());
    }

    /** Returns one node of each site. */
    List<SimulatedNode> listSiteNodes() {
        return cluster.getNodes().subList(0, NodeIds.SITE_COUNT);
    }
}
