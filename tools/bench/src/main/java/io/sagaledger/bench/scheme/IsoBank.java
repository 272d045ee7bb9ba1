package io.sagaledger.bench.scheme;

import io.sagaledger.bench.client.ApiRequest.IsoVerdict;
import io.sagaledger.bench.client.FailoverClient;
import io.sagaledger.bench.client.IsoMessages;
import io.sagaledger.bench.client.Result;
import io.sagaledger.bench.load.MeasuredOperation;
import io.sagaledger.bench.metrics.LatencyKind;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Checks the documents of one message stream, and answers its requests with one pacs.002 per tick. */
final class IsoBank {
    private static final long BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final Bank bank;
    private final BankWorker worker;
    private final IsoPayments payments;
    private final FailoverClient client;
    private List<VerdictOperation> dueVerdicts = new ArrayList<>();

    IsoBank(Bank bank, BankWorker worker, IsoPayments payments, FailoverClient client) {
        this.bank = bank;
        this.worker = worker;
        this.payments = payments;
        this.client = client;
    }

    void scheduleVerdict(Result request, PaymentReference reference, long dueNanos) {
        IsoVerdict verdict = payments.answerRequest(request, reference);
        if (verdict == null) {
            reportMismatch(request);
        } else {
            worker.scheduleAnswer(bank, dueNanos, () -> addVerdict(verdict));
        }
    }

    void checkNotice(Result notice) {
        if (!IsoPayments.matchesNotice(notice)) {
            reportMismatch(notice);
        }
    }

    private void reportMismatch(Result line) {
        worker.getContext()
                .violationLog()
                .addViolation("message to bank=%s: expected the payment's values in the document of %s, got %s"
                        .formatted(bank, line, line.document));
    }

    private void addVerdict(IsoVerdict verdict) {
        long nowNanos = System.nanoTime();
        dueVerdicts.add(new VerdictOperation(verdict, nowNanos));
        if (dueVerdicts.size() == IsoMessages.MAX_VERDICT_COUNT) {
            sendVerdicts();
        } else if (dueVerdicts.size() == 1) {
            worker.runAfterAnswers(this::sendVerdicts);
        }
    }

    private void sendVerdicts() {
        if (!dueVerdicts.isEmpty()) {
            List<VerdictOperation> verdicts = dueVerdicts;
            dueVerdicts = new ArrayList<>();
            client.submitBatch(verdicts, System.nanoTime());
        }
    }

    private final class VerdictOperation extends MeasuredOperation {
        VerdictOperation(IsoVerdict request, long scheduledNanos) {
            super(request, scheduledNanos, LatencyKind.VERDICT, worker.getRecorder());
        }

        @Override
        protected int getMaxBatchSize() {
            return IsoMessages.MAX_VERDICT_COUNT;
        }

        @Override
        protected long onOverloaded(String code, long nowNanos) {
            super.onOverloaded(code, nowNanos);
            return BACKOFF_NANOS;
        }

        @Override
        protected void onAnswer(Result result, long nowNanos) {
            recordLatency(nowNanos);
            var verdict = (IsoVerdict) getRequest();
            if (result.status != Result.OK
                    || !result.transferId.equals(verdict.transferId())
                    || !result.txId.equals(verdict.txId())) {
                reportViolation("the status of the verdict's payment", result);
            } else if (result.state.isTerminal()) {
                worker.getContext().lines().checkStatusReport(result, nowNanos);
            }
        }
    }
}
