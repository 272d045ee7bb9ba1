package io.sagaledger.bench.scheme;

import com.carrotsearch.hppc.LongArrayList;
import io.sagaledger.bench.check.ExpectedSaga;
import io.sagaledger.bench.check.Outcome;
import io.sagaledger.bench.check.OutcomeTable;
import io.sagaledger.bench.client.ApiRequest.CreateSaga;
import io.sagaledger.bench.client.Result;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The payments that one worker has sent, and their outcomes as the payers know them. */
final class SentPayments {
    private static final int PAYMENTS_PER_TIMESTAMP = 1024;

    /** A run that outlasts the key period has too many payments to keep every id. */
    private static final int PAYMENTS_PER_STORED_ID = 256;

    private final PaymentPlanner planner;
    private final OutcomeTable outcomes = new OutcomeTable();
    private final LongArrayList planningTimesMillis = new LongArrayList();
    private final Map<Long, String> sampledIdsBySequence = new ConcurrentHashMap<>();
    private long paymentCount;

    SentPayments(PaymentPlanner planner) {
        this.planner = planner;
    }

    PaymentPlanner getPlanner() {
        return planner;
    }

    long getPaymentCount() {
        return paymentCount;
    }

    PaymentPlanner.Request planNextRequest() {
        PaymentPlanner.Request request = planner.planRequest(paymentCount);
        paymentCount += request.paymentCount();
        if (paymentCount > (long) planningTimesMillis.size() * PAYMENTS_PER_TIMESTAMP) {
            planningTimesMillis.add(System.currentTimeMillis());
        }
        return request;
    }

    Outcome getOutcome(long sequence) {
        return outcomes.getOutcome(sequence);
    }

    void recordAnswer(long sequence, Result transfer) {
        outcomes.setOutcome(sequence, Outcome.fromResult(transfer));
        if (sequence % PAYMENTS_PER_STORED_ID == 0) {
            sampledIdsBySequence.put(sequence, transfer.transferId);
        }
    }

    void recordRefusal(long sequence) {
        outcomes.setOutcome(sequence, Outcome.REFUSED);
    }

    @Nullable
    ExpectedSaga getExpectedSaga(long sequence) {
        if (sequence >= paymentCount) {
            return null;
        }
        CreateSaga saga = planner.planSaga(planner.planRequest(sequence).payerBank(), sequence);
        return new ExpectedSaga(
                saga,
                getOutcome(sequence),
                saga.amount(),
                planningTimesMillis.get((int) (sequence / PAYMENTS_PER_TIMESTAMP)),
                sampledIdsBySequence.get(sequence));
    }
}
