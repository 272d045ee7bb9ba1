package io.sagaledger.bench.scheme;

import io.sagaledger.bench.load.Activity;
import io.sagaledger.bench.load.ArrivalSchedule;
import io.sagaledger.bench.metrics.Counter;
import java.util.ArrayList;
import java.util.List;

/** One worker's Poisson stream of requests, each with up to ten payments of one bank. */
final class PaymentTraffic implements Activity {
    /** Keeps a tick short when the generator is behind, so that it also reads results. */
    private static final int MAX_REQUESTS_PER_TICK = 400;

    private final PayerSession session;
    private final ArrivalSchedule schedule;

    PaymentTraffic(PayerSession session, ArrivalSchedule schedule) {
        this.session = session;
        this.schedule = schedule;
    }

    @Override
    public boolean advanceTo(long nowNanos) {
        if (schedule.getNextNanos() <= nowNanos) {
            session.recorder().timeline().recordSendLag(schedule.getNextNanos(), nowNanos);
        }
        for (int count = 0; count < MAX_REQUESTS_PER_TICK && schedule.getNextNanos() <= nowNanos; count++) {
            submitRequest(schedule.removeNext(), nowNanos);
        }
        return schedule.getNextNanos() == ArrivalSchedule.END;
    }

    private void submitRequest(long scheduledNanos, long nowNanos) {
        PaymentPlanner.Request request = session.payments().planNextRequest();
        List<PaymentOperation> operations = new ArrayList<>(request.paymentCount());
        for (int offset = 0; offset < request.paymentCount(); offset++) {
            session.recorder().timeline().incrementCounter(Counter.SUBMITTED, scheduledNanos);
            operations.add(new PaymentOperation(
                    session,
                    session.payments().getPlanner().planPayment(request.payerBank(), request.firstSequence() + offset),
                    scheduledNanos));
        }
        if (session.payments().getPlanner().plansIsoMessages()) {
            PaymentOperation.shareResponse(operations);
        }
        session.payers().getClient(request.payerBank()).submitBatch(operations, nowNanos);
    }
}
