package io.sagaledger.bench.workload;

import com.carrotsearch.hppc.LongArrayDeque;
import io.sagaledger.bench.check.Observation;
import io.sagaledger.bench.check.Outcome;
import io.sagaledger.bench.client.ApiRequest;
import io.sagaledger.bench.client.ApiRequest.GetAccount;
import io.sagaledger.bench.client.Operation;
import io.sagaledger.bench.client.Result;
import io.sagaledger.bench.client.SagaState;
import io.sagaledger.bench.load.Activity;
import io.sagaledger.bench.load.ArrivalSchedule;
import io.sagaledger.bench.load.MeasuredOperation;
import io.sagaledger.bench.metrics.Counter;
import io.sagaledger.bench.metrics.LatencyKind;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** One worker's open-loop stream of new sagas, with the reads and retries that {@code peak} adds to each. */
final class SagaTraffic implements Activity {
    /** Keeps a tick short when the generator is behind, so that it also reads results. */
    private static final int MAX_SAGAS_PER_TICK = 2048;

    private static final int SAGAS_PER_RETRY = 50;
    private static final int MAX_FINISHED_SAGAS = 1 << 16;
    /** The payer of a completed transfer has at least the entries opening, hold and settle. */
    private static final long MIN_PAYER_SEQUENCE = 3;

    private final WorkloadConfig config;
    private final Session session;
    private final ArrivalSchedule schedule;
    private final @Nullable ApprovalTracker approvals;
    /** The sequence and the outcome of each acknowledged terminal transfer that no read has used yet. */
    private final LongArrayDeque finishedSagas = new LongArrayDeque();

    private int unansweredCount;
    private long sagasSinceRetry;

    /** Without holds. */
    private final LongAdder completedTransferCount;

    SagaTraffic(
            WorkloadConfig config,
            Session session,
            ArrivalSchedule schedule,
            @Nullable ApprovalTracker approvals,
            LongAdder completedTransferCount) {
        this.completedTransferCount = completedTransferCount;
        this.config = config;
        this.session = session;
        this.schedule = schedule;
        this.approvals = approvals;
    }

    @Override
    public boolean advanceTo(long nowNanos) {
        if (schedule.getNextNanos() <= nowNanos) {
            session.recorder().timeline().recordSendLag(schedule.getNextNanos(), nowNanos);
        }
        for (int count = 0; count < MAX_SAGAS_PER_TICK && schedule.getNextNanos() <= nowNanos; count++) {
            long scheduledNanos = schedule.removeNext();
            SagaPlan plan = session.sagas().planNextSaga();
            session.recorder().timeline().incrementCounter(Counter.SUBMITTED, scheduledNanos);
            unansweredCount++;
            session.client().submitOperation(new Creation(plan, scheduledNanos), nowNanos);
            if (config.workload().hasPeakMix()) {
                submitReadAndRetry(plan, scheduledNanos, nowNanos);
            }
        }
        boolean approvalsFinished = approvals == null || approvals.advanceTo(nowNanos);
        return approvalsFinished && unansweredCount == 0 && schedule.getNextNanos() == ArrivalSchedule.END;
    }

    /** Both name a transfer that was just acknowledged, so a stale answer is detected. */
    private void submitReadAndRetry(SagaPlan newSaga, long scheduledNanos, long nowNanos) {
        sagasSinceRetry++;
        if (finishedSagas.isEmpty()) {
            session.client().submitOperation(new AccountRead(newSaga, Outcome.UNKNOWN, scheduledNanos), nowNanos);
            return;
        }
        Outcome outcome = Outcome.fromBits((int) finishedSagas.removeLast());
        SagaPlan finished = session.sagas().getOwnSaga(finishedSagas.removeLast());
        Operation read = newSaga.sequence() % 2 == 0
                ? new AccountRead(finished, outcome, scheduledNanos)
                : new Repetition(finished, outcome, finished.getLookupRequest(), LatencyKind.READ, scheduledNanos);
        session.client().submitOperation(read, nowNanos);
        if (sagasSinceRetry >= SAGAS_PER_RETRY) {
            sagasSinceRetry -= SAGAS_PER_RETRY;
            session.client()
                    .submitOperation(
                            new Repetition(finished, outcome, finished.request(), LatencyKind.RETRY, scheduledNanos),
                            nowNanos);
        }
    }

    private final class Creation extends SagaOperation {
        private int refusalCount;

        Creation(SagaPlan plan, long scheduledNanos) {
            super(session, plan, plan.request(), plan.kind().getLatencyKind(), scheduledNanos);
        }

        @Override
        protected void onAnswer(Result result, long nowNanos) {
            unansweredCount--;
            boolean openHold = getKind().isHold() && result.state == SagaState.HELD;
            if (result.status != Result.OK || !(result.state.isTerminal() || openHold || approvals != null)) {
                reportViolation("status=200 and the state that the request waits for", result);
                return;
            }
            if (approvals != null || openHold) {
                session.sagas().recordCreation(getPlan(), result);
                recordLatency(nowNanos);
                if (approvals != null) {
                    approvals.onAcknowledged(getPlan(), result.transferId, nowNanos);
                }
                return;
            }
            Outcome outcome = session.sagas().recordOwnAnswer(getSequence(), result);
            recordTerminal(result, nowNanos);
            if (result.state == SagaState.COMPLETED && getKind() == SagaKind.TRANSFER) {
                completedTransferCount.increment();
            }
            if (finishedSagas.size() == 2 * MAX_FINISHED_SAGAS) {
                finishedSagas.removeFirst();
                finishedSagas.removeFirst();
            }
            finishedSagas.addLast(getSequence());
            finishedSagas.addLast(outcome.toBits());
        }

        @Override
        protected long onOverloaded(String code, long nowNanos) {
            super.onOverloaded(code, nowNanos);
            if (++refusalCount > config.overloadRetryCount()) {
                return NO_RETRY;
            }
            session.client().submitOperation(new StatusPoll(getPlan(), nowNanos), nowNanos);
            return 0;
        }

        @Override
        protected void onUnavailable(long nowNanos) {
            unansweredCount--;
            session.sagas().setOutcome(getPlan(), mayHaveEffect() ? Outcome.UNKNOWN : Outcome.REFUSED);
        }
    }

    /** A lookup or retry of a terminal transfer, which must return the same transfer in the same state. */
    private final class Repetition extends SagaOperation {
        private final int expectedBits;

        Repetition(SagaPlan plan, Outcome expected, ApiRequest request, LatencyKind kind, long scheduledNanos) {
            super(session, plan, request, kind, scheduledNanos);
            expectedBits = expected.toBits();
        }

        @Override
        protected void onAnswer(Result result, long nowNanos) {
            checkConsistent(Outcome.fromBits(expectedBits), result);
            recordLatency(nowNanos);
        }
    }

    /** A lookup that runs concurrently with the saga's creation, so it may find any state or nothing. */
    private final class StatusPoll extends MeasuredOperation {
        StatusPoll(SagaPlan plan, long scheduledNanos) {
            super(plan.getLookupRequest(), scheduledNanos, LatencyKind.POLL, session.recorder());
        }

        @Override
        protected void onAnswer(Result result, long nowNanos) {
            if (!Outcome.UNKNOWN.permitsResult(result)) {
                reportViolation("status=200 or status=404", result);
            }
            recordLatency(nowNanos);
        }
    }

    private final class AccountRead extends MeasuredOperation {
        private final long minSequence;

        AccountRead(SagaPlan plan, Outcome outcome, long scheduledNanos) {
            super(new GetAccount(plan.request().payer()), scheduledNanos, LatencyKind.READ, session.recorder());
            minSequence = outcome.observation() == Observation.COMPLETED ? MIN_PAYER_SEQUENCE : 1;
        }

        @Override
        protected void onAnswer(Result result, long nowNanos) {
            if (result.status != Result.OK || result.balance < 0 || result.sequence < minSequence) {
                reportViolation("balance>=0 and sequence>=" + minSequence, result);
            }
            recordLatency(nowNanos);
        }
    }
}
