package io.sagaledger.bench.scheme;

import io.sagaledger.bench.client.ApiRequest.CreatePayment;
import io.sagaledger.bench.client.Result;
import io.sagaledger.bench.client.SagaState;
import io.sagaledger.bench.load.MeasuredOperation;
import io.sagaledger.bench.metrics.LatencyKind;

/** One line of a bank's request. Its latency excludes the delay that the payee's bank drew when it was first asked. */
final class PaymentOperation extends MeasuredOperation {
    private final PayerSession session;
    private final PaymentReference reference;
    private long answerNanos;

    PaymentOperation(PayerSession session, PaymentPlanner.Payment payment, long scheduledNanos) {
        super(payment.request(), scheduledNanos, LatencyKind.TRANSFER, session.recorder());
        this.session = session;
        reference = payment.reference();
    }

    @Override
    protected int getMaxBatchSize() {
        return PaymentPlanner.MAX_REQUEST_SIZE;
    }

    @Override
    protected void onAnswer(Result result, long nowNanos) {
        if (result.status != Result.OK || !result.reference.equals(((CreatePayment) getRequest()).reference())) {
            reportViolation("status=200 and the request's reference", result);
            return;
        }
        if (session.lines().checkAnswer(result, nowNanos) == null) {
            return;
        }
        session.payments().recordAnswer(reference.sequence(), result);
        session.payers().addFinishedPayment(reference);
        session.recorder().countTerminal(result.state, nowNanos);
        if (session.caps() == CapUsage.EXHAUSTED && result.reason.equals("net_debit_cap_exceeded")) {
            // The payee's bank was not asked, so there is no delay to exclude.
            recordLatency(nowNanos);
            return;
        }
        if (result.state == SagaState.COMPENSATED && !LineChecker.isDeclinedByBank(result)) {
            recordMiss(result.reasonCode.isEmpty() ? result.reason : result.reason + ":" + result.reasonCode);
            recordUnaffectedMiss();
            return;
        }
        answerNanos = nowNanos;
        if (!tryRecordLatency()) {
            session.unmeasuredPayments().add(this);
        }
    }

    /** Returns false while the delay of the payee's bank is unknown. */
    boolean tryRecordLatency() {
        long delayNanos = session.lines().findDelayNanos(reference);
        if (delayNanos == LineChecker.UNKNOWN_DELAY) {
            return false;
        }
        long endNanos = answerNanos - delayNanos;
        if (endNanos - getScheduledNanos() < 0) {
            session.recorder()
                    .violationLog()
                    .addViolation("request=%s: expected no outcome within the payee's delay_ns=%d"
                            .formatted(getRequest(), delayNanos));
            return true;
        }
        recordLatency(endNanos);
        if (session.faults().isUnaffected(reference, getFirstSiteIndex())) {
            recordLatency(LatencyKind.UNAFFECTED_TRANSFER, endNanos);
        }
        return true;
    }

    @Override
    protected void onUnavailable(long nowNanos) {
        recordUnaffectedMiss();
        if (!mayHaveEffect()) {
            session.payments().recordRefusal(reference.sequence());
        }
    }

    private void recordUnaffectedMiss() {
        if (session.faults().isUnaffected(reference, getFirstSiteIndex())) {
            session.recorder().timeline().recordMiss(LatencyKind.UNAFFECTED_TRANSFER, getScheduledNanos());
        }
    }
}
