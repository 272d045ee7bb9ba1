package io.sagaledger.simulator.workload;

import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.RejectHold;
import io.sagaledger.simulator.cluster.SimulatedCluster;
import io.sagaledger.simulator.cluster.SimulatedNode;
import io.sagaledger.simulator.history.RecordingClient;
import io.sagaledger.simulator.runtime.Randoms;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/**
 * Sends the same keys, and different decisions of the same holds, to all sites just after some are cut off. An old owner then logs one version
 * without committing it, and its successor commits another. A forced recovery can keep the former, while a payee has the credit of the latter.
 */
public record TailConflicts(
        SimulatedCluster cluster, RecordingClient client, LivenessProbe liveness, SplittableRandom random) {
    private static final long AMOUNT = 5;
    private static final long TIMEOUT_MILLIS = 20_000;

    /** Within the lease of an owner that is cut off. */
    private static final long MAX_DELAY_NANOS = 300 * MILLISECOND;

    /** Opens a hold on each shard, and schedules the requests. */
    public void scheduleConflicts() {
        List<CreateTransfer> holds = liveness.getAccounts().stream()
                .map(payer -> createPayment(payer, "tail-hold", true))
                .toList();
        for (Response.Transfer hold :
                client.executeAll(cluster.getNodes().getFirst(), holds, Response.Transfer.class)) {
            sendToAllSites(() -> random.nextInt(5) == 0
                    ? new RejectHold(hold.id())
                    : new AcceptHold(hold.id(), 1 + random.nextLong(AMOUNT)));
            for (String key : List.of("tail-1", "tail-2")) {
                Request transfer = createPayment(hold.payer(), key, false);
                sendToAllSites(() -> transfer);
            }
        }
    }

    private CreateTransfer createPayment(long payer, String key, boolean hold) {
        List<Long> payees = liveness.getAccounts().stream()
                .filter(account -> account != payer)
                .toList();
        return new CreateTransfer(
                payer, key, Randoms.chooseElement(random, payees), AMOUNT, TIMEOUT_MILLIS, null, hold, true);
    }

    private void sendToAllSites(Supplier<Request> requestFactory) {
        for (SimulatedNode node : cluster.getNodes().subList(0, NodeIds.SITE_COUNT)) {
            Request request = requestFactory.get();
            cluster.getScheduler()
                    .scheduleTask(random.nextLong(MAX_DELAY_NANOS), () -> client.submitRequest(node, request));
        }
    }
}
