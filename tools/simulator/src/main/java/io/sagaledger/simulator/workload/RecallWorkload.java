package io.sagaledger.simulator.workload;

import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;

import io.sagaledger.model.Metadata;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.CreateRecall;
import io.sagaledger.model.operation.transfer.RejectHold;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/** Recalls payments under two keys at once, and lets accepts, a reject, a refund and the deadline compete for each recall. */
final class RecallWorkload {
    private static final long SPREAD_NANOS = 200 * MILLISECOND;
    private static final long MAX_TIMEOUT_MILLIS = 4_000;

    private final WorkloadClient client;
    private final WorkloadFixture fixture;
    private final RequestGenerator generator;
    private final SplittableRandom random;
    private final Set<TransferId> decidedIds = new HashSet<>();
    private int keyCount;

    RecallWorkload(
            WorkloadClient client, WorkloadFixture fixture, RequestGenerator generator, SplittableRandom random) {
        this.client = client;
        this.fixture = fixture;
        this.generator = generator;
        this.random = random;
    }

    void recallPayment(Response.Transfer original) {
        for (int count = random.nextInt(1, 3); count > 0; count--) {
            var request = new CreateRecall(
                    original.payee(),
                    "recall-" + ++keyCount,
                    original.payer(),
                    original.payerParticipantId(),
                    original.id(),
                    original.capturedAmount(),
                    original.steps().getLast().timeMillis(),
                    Response.RefundTotal.UNREAD,
                    1 + random.nextLong(MAX_TIMEOUT_MILLIS),
                    null,
                    TransferAttributes.ofRefund(Metadata.EMPTY, "FRAD"));
            for (int attemptCount = random.nextInt(1, 3); attemptCount > 0; attemptCount--) {
                client.scheduleRequest(
                        random.nextLong(SPREAD_NANOS * count * count),
                        fixture.choosePrincipal(original.payer()),
                        request,
                        operation -> {
                            if (operation.getResponse() instanceof Response.Transfer recall
                                    && decidedIds.add(recall.id())) {
                                scheduleDecisions(original, recall);
                            }
                        });
            }
        }
    }

    private void scheduleDecisions(Response.Transfer original, Response.Transfer recall) {
        long delayNanos = random.nextInt(3) > 0 ? 0 : recall.getTimeoutMillis() * MILLISECOND - 2 * SPREAD_NANOS;
        List<Request> requests = new ArrayList<>();
        for (int count = random.nextInt(3); count >= 0; count--) {
            // Each accept takes over half, so no two returns of one payment are equal, which LossChecker relies on.
            requests.add(new AcceptHold(
                    recall.id(), random.nextBoolean() ? 0 : random.nextLong(recall.amount() / 2, recall.amount()) + 1));
        }
        if (random.nextInt(3) == 0) {
            requests.add(new RejectHold(recall.id(), "CUST"));
        }
        if (random.nextBoolean()) {
            requests.add(generator.createRefund(original));
        }
        for (Request request : requests) {
            boolean mayBeForbidden = request instanceof Request.ForTransfer && random.nextInt(5) == 0;
            client.scheduleRequest(
                    delayNanos + random.nextLong(SPREAD_NANOS),
                    mayBeForbidden ? fixture.chooseAnyToken() : fixture.choosePrincipal(recall.payer()),
                    request,
                    _ -> {});
        }
    }
}
