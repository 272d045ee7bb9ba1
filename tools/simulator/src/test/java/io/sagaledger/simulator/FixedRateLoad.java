package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferState;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.simulator.cluster.SimulatedNode;
import io.sagaledger.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Sends 100 transfers per second between the first five shards, and repeats each one until it has a result. */
final class FixedRateLoad {
    private static final long INTERVAL_NANOS = 10 * MILLISECOND;

    private final Scenario scenario;
    private final Scheduler scheduler;
    private final List<SimulatedNode> gateways;
    private final List<Long> accounts;
    private final List<Response.Transfer> results = new ArrayList<>();
    private int submittedCount;
    private long maxLatencyNanos;
    private boolean running = true;

    FixedRateLoad(Scenario scenario, String... gatewayNames) {
        this.scenario = scenario;
        scheduler = scenario.cluster.getScheduler();
        gateways = scenario.getNodes(gatewayNames);
        accounts = IntStream.range(0, 5).mapToObj(scenario::createAccount).toList();
        submitNextTransfer();
    }

    List<Response.Transfer> getResults() {
        return List.copyOf(results);
    }

    /** Returns the greatest latency, retries included, of the transfers answered since the previous call. */
    long takeMaxLatencyNanos() {
        long latencyNanos = maxLatencyNanos;
        maxLatencyNanos = 0;
        return latencyNanos;
    }

    void stopSubmitting() {
        running = false;
    }

    void awaitAllCompleted() {
        stopSubmitting();
        scenario.runUntil(() -> results.size() == submittedCount, Scenario.TIMEOUT_NANOS);
        assertThat(results).extracting(Response.Transfer::state).containsOnly(TransferState.COMPLETED);
    }

    private void submitNextTransfer() {
        if (running) {
            int index = submittedCount++;
            Request request = scenario.createTransfer(
                    accounts.get(index % accounts.size()), accounts.get((index + 1) % accounts.size()), 1);
            submitAttempt(gateways.get(index % gateways.size()), request, scheduler.getNowNanos());
            scheduler.scheduleTask(INTERVAL_NANOS, this::submitNextTransfer);
        }
    }

    private void submitAttempt(SimulatedNode gateway, Request request, long startNanos) {
        scenario.client.submitRequest(gateway, Principal.OPERATOR, request, operation -> {
            if (operation.hasResult()) {
                results.add((Response.Transfer) operation.getResponse());
                maxLatencyNanos = Math.max(maxLatencyNanos, scheduler.getNowNanos() - startNanos);
            } else {
                scheduler.scheduleTask(INTERVAL_NANOS, () -> submitAttempt(gateway, request, startNanos));
            }
        });
    }
}
