package io.sagaledger.bench.check;

import io.sagaledger.bench.client.ApiRequest;
import io.sagaledger.bench.client.ApiRequest.GetAccount;
import io.sagaledger.bench.client.ApiRequest.GetTransfer;
import io.sagaledger.bench.client.ApiRequest.GetTransferById;
import io.sagaledger.bench.client.Result;
import io.sagaledger.bench.cluster.OperatorApi;
import io.sagaledger.bench.load.BulkJob;
import io.sagaledger.bench.load.WorkerPool;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads back the keys, the touched accounts and the audit after the load, and passes them to a {@link LedgerChecker}. */
public final class FinalCheck {
    /** The client's record of every key that it sent. */
    @FunctionalInterface
    public interface SagaRecords {
        /** Returns null if {@code sagaIndex} is past the worker's last saga. Called on that worker's event loop. */
        @Nullable
        ExpectedSaga getExpectedSaga(int workerIndex, long sagaIndex);
    }

    /** What was read back. {@code fraction} is 1 unless the keys and accounts were sampled. */
    public record Summary(double fraction, long keyCount, long accountCount, OperatorApi.@Nullable Audit audit) {}

    /** Covers the retries of a lookup and the clock error. */
    private static final Duration KEY_EXPIRY_MARGIN = Duration.ofMinutes(3);

    private final WorkerPool workers;
    private final LedgerChecker checker;
    private final DeadlineChecker deadlines;
    private final double fraction;
    private final LongAdder keyCount = new LongAdder();
    private final LongAdder accountCount = new LongAdder();
    private OperatorApi.@Nullable Audit audit;

    public FinalCheck(WorkerPool workers, LedgerChecker checker, DeadlineChecker deadlines, double fraction) {
        this.deadlines = deadlines;
        this.workers = workers;
        this.checker = checker;
        this.fraction = fraction;
    }

    /**
     * Looks up each saga by its key or, once that may have expired, by its id if the client has kept it. {@code lookupListener} also
     * gets each result, on the workers' event loops.
     */
    public void checkKeys(
            SagaRecords records, OperatorApi.Retention retention, BiConsumer<ExpectedSaga, Result> lookupListener)
            throws IOException {
        workers.runBulkJobsWithSteps(workerIndex -> (sagaIndex, job) -> {
            ExpectedSaga expected = records.getExpectedSaga(workerIndex, sagaIndex);
            if (expected == null) {
                return false;
            }
            long lookupMillis = System.currentTimeMillis();
            Duration age = KEY_EXPIRY_MARGIN.plusMillis(lookupMillis - expected.earliestSendMillis());
            boolean keyMayExpire = age.compareTo(retention.keyPeriod()) > 0;
            String transferId =
                    keyMayExpire && age.compareTo(retention.historyPeriod()) <= 0 ? expected.transferId() : null;
            boolean retained = !keyMayExpire || transferId != null;
            if ((retained && isSampled()) || !checker.applyRecordedSaga(expected)) {
                keyCount.increment();
                lookUpSaga(
                        job,
                        expected,
                        transferId != null
                                ? new GetTransferById(transferId)
                                : new GetTransfer(
                                        expected.request().payer(),
                                        expected.request().key()),
                        result -> {
                            if (!retained && checker.acceptExpiredKey(expected, result)) {
                                return;
                            }
                            checker.checkSaga(expected, result);
                            deadlines.checkSaga(expected.request(), result, lookupMillis);
                            lookupListener.accept(expected, result);
                        });
            }
            return true;
        });
    }

    /** A request without an answer can have started its saga just before the lookup, which is then repeated. */
    private void lookUpSaga(BulkJob job, ExpectedSaga expected, ApiRequest lookup, Consumer<Result> resultConsumer) {
        job.submitRequest(lookup, result -> {
            if (expected.outcome().observation() == Observation.UNKNOWN
                    && deadlines.mayStillFinish(result, System.currentTimeMillis())) {
                lookUpSaga(job, expected, lookup, resultConsumer);
            } else {
                resultConsumer.accept(result);
            }
        });
    }

    public void checkAccounts() throws IOException {
        ExpectedBalances balances = checker.getBalances();
        workers.runBulkJobs(workerIndex -> (itemIndex, job) -> {
            long accountId = balances.getAccounts().firstId() + itemIndex * workers.getWorkerCount() + workerIndex;
            boolean inRange = balances.getAccounts().contains(accountId);
            if (inRange && balances.isTouched(accountId) && balances.isKnown(accountId) && isSampled()) {
                accountCount.increment();
                job.submitRequest(new GetAccount(accountId), result -> checker.checkAccount(accountId, result));
            }
            return inRange;
        });
    }

    public void checkAudit(OperatorApi.Audit finalAudit, boolean exclusive) {
        audit = finalAudit;
        checker.checkAudit(finalAudit, exclusive);
    }

    public Summary getSummary() {
        return new Summary(fraction, keyCount.sum(), accountCount.sum(), audit);
    }

    private boolean isSampled() {
        return ThreadLocalRandom.current().nextDouble() < fraction;
    }
}
