package io.sagaledger.bench.scheme;

import io.sagaledger.bench.client.ApiRequest.CreatePayment;
import io.sagaledger.bench.client.ApiRequest.IsoPayment;
import io.sagaledger.bench.client.Result;
import io.sagaledger.bench.client.SagaState;
import io.sagaledger.bench.load.MeasuredOperation;
import io.sagaledger.bench.metrics.LatencyKind;
import java.util.List;

/** One line of a bank's request. Its latency excludes the delay that the payee's bank drew when it was first asked. */
final class PaymentOperation extends MeasuredOperation {
    private final PayerSession session;
    private final PaymentReference reference;
    private long answerNanos;
    private List<PaymentOperation> siblings = List.of();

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
        boolean isIso = getRequest() instanceof IsoPayment;
        if (result.status != Result.OK || !matchesRequest(result)) {
            reportViolation("status=200 and the request's reference", result);
            return;
        }
        if ((isIso
                        ? session.lines().checkStatusReport(result, nowNanos)
                        : session.lines().checkAnswer(result, nowNanos))
                == null) {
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

    private boolean matchesRequest(Result result) {
        return getRequest() instanceof IsoPayment payment
                ? result.reference.equals(payment.endToEndId())
                        && result.txId.equals(payment.saga().key())
                : result.reference.equals(((CreatePayment) getRequest()).reference());
    }

    /** One pacs.002 answers all of {@code operations}, so each waits for the slowest of their banks. */
    static void shareResponse(List<PaymentOperation> operations) {
        operations.forEach(operation -> operation.siblings = operations);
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
        for (PaymentOperation sibling : siblings) {
            long siblingEndNanos = answerNanos - session.lines().findDelayNanos(sibling.reference);
            // A repetition can have other payments than the first message.
            endNanos = siblingEndNanos - getScheduledNanos() < 0 ? endNanos : Math.min(endNanos, siblingEndNanos);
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
