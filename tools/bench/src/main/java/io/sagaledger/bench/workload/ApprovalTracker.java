package io.sagaledger.bench.workload;

import io.sagaledger.approval.ApprovalPolicy;
import io.sagaledger.approval.ApprovalRequest;
import io.sagaledger.approval.Decision;
import io.sagaledger.approval.LateVerdict;
import io.sagaledger.approval.Verdict;
import io.sagaledger.approval.VerdictSender;
import io.sagaledger.bench.check.Outcome;
import io.sagaledger.bench.client.ApiRequest;
import io.sagaledger.bench.client.ApiRequest.CreateSaga;
import io.sagaledger.bench.client.ApiRequest.SubmitVerdict;
import io.sagaledger.bench.client.Result;
import io.sagaledger.bench.client.SagaState;
import io.sagaledger.bench.load.Activity;
import io.sagaledger.bench.metrics.Counter;
import io.sagaledger.bench.metrics.LatencyKind;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Follows one participant's sagas from the approval request to the terminal state, and checks that each outcome is the
 * verdict given to the highest epoch. It is the policy and the verdict sender of the participant's endpoint, and runs on
 * the same event loop.
 */
final class ApprovalTracker implements Activity, ApprovalPolicy, VerdictSender {
    /** A saga that no answer has shown terminal is looked up this long after its creation: 2 s past its deadline. */
    private static final long LOOKUP_DELAY_NANOS =
            TimeUnit.MILLISECONDS.toNanos(SagaPlanner.APPROVAL_TIMEOUT_MILLIS + 2_000);
    /** Extra requests are sent for only one inherited saga in this many, so that they do not enlarge the takeover. */
    private static final int SAMPLING_INTERVAL = 50;

    private static final long NO_SEQUENCE = -1;

    private static final class WaitingSaga {
        final String transferId;
        final long lookupNanos;
        /** The approval request can arrive before the acknowledgement that gives the sequence. */
        long sequence = NO_SEQUENCE;

        long epoch;
        long deadlineMillis;
        /** The verdict for {@code epoch}: null before the first request, and pending if the saga is left to expire. */
        @Nullable
        Verdict verdict;

        /** When that verdict was requested, and whether the endpoint delays it. */
        long verdictRequestNanos;

        boolean verdictDelayed;
        boolean finished;

        WaitingSaga(String transferId, long lookupNanos) {
            this.transferId = transferId;
            this.lookupNanos = lookupNanos;
        }
    }

    private final Session session;
    private final VerdictRules rules;
    private final Map<String, WaitingSaga> sagasById = new HashMap<>();
    private final Queue<WaitingSaga> lookupQueue = new ArrayDeque<>();
    private int outstandingCount;

    ApprovalTracker(Session session, VerdictRules rules) {
        this.session = session;
        this.rules = rules;
    }

    /** Returns true if {@code result} shows that a verdict other than {@code verdict} was applied. */
    static boolean contradictsVerdict(Result result, @Nullable Verdict verdict) {
        return (result.state == SagaState.COMPLETED && verdict != Verdict.APPROVED)
                || (result.reason.equals("declined") && verdict != Verdict.DECLINED);
    }

    void onAcknowledged(SagaPlan plan, String transferId, long nowNanos) {
        getOrCreateSaga(transferId, nowNanos).sequence = plan.sequence();
    }

    @Override
    public Decision decideTransfer(ApprovalRequest request) {
        long nowNanos = System.nanoTime();
        WaitingSaga saga = getOrCreateSaga(request.transferId(), nowNanos);
        Decision decision = rules.chooseDecision(request, saga.verdict, System.currentTimeMillis());
        if (decision.verdict() != Verdict.PENDING && saga.sequence % SAMPLING_INTERVAL == 0) {
            if (saga.verdict != null && saga.verdict != decision.verdict()) {
                // The old owner's opposite verdict, under the old epoch, must be fenced.
                sendVerdict(saga.transferId, saga.verdict == Verdict.APPROVED, saga.epoch);
            }
            if (decision.delayMillis() == 0) {
                submitRequest(saga, SagaPlan::getWaitingRequest, LatencyKind.DECISION, nowNanos);
            }
        }
        saga.verdict = decision.verdict();
        saga.verdictRequestNanos = nowNanos;
        saga.verdictDelayed = decision.delayMillis() > 0;
        saga.epoch = request.epoch();
        saga.deadlineMillis = request.deadlineMillis();
        return decision;
    }

    @Override
    public void sendVerdict(LateVerdict verdict) {
        sendVerdict(verdict.transferId(), verdict.isApproved(), verdict.epoch());
    }

    private void sendVerdict(String transferId, boolean approved, long epoch) {
        WaitingSaga saga = sagasById.get(transferId);
        if (saga != null) {
            submitRequest(
                    saga, _ -> new SubmitVerdict(transferId, approved, epoch), LatencyKind.DECISION, System.nanoTime());
        }
    }

    @Override
    public boolean advanceTo(long nowNanos) {
        while (!lookupQueue.isEmpty()
                && (lookupQueue.element().finished || lookupQueue.element().lookupNanos <= nowNanos)) {
            WaitingSaga saga = lookupQueue.remove();
            sagasById.remove(saga.transferId);
            if (!saga.finished) {
                submitRequest(saga, SagaPlan::getLookupRequest, LatencyKind.READ, nowNanos);
            }
        }
        return lookupQueue.isEmpty() && outstandingCount == 0;
    }

    private WaitingSaga getOrCreateSaga(String transferId, long nowNanos) {
        return sagasById.computeIfAbsent(transferId, _ -> {
            var saga = new WaitingSaga(transferId, nowNanos + LOOKUP_DELAY_NANOS);
            lookupQueue.add(saga);
            return saga;
        });
    }

    /** Does nothing for a saga whose creation is unacknowledged, which expires and counts as a miss. */
    private void submitRequest(
            WaitingSaga saga, Function<SagaPlan, ApiRequest> requestFactory, LatencyKind kind, long scheduledNanos) {
        if (saga.sequence != NO_SEQUENCE) {
            SagaPlan plan = session.sagas().getOwnSaga(saga.sequence);
            outstandingCount++;
            session.client()
                    .submitOperation(
                            new Resolution(saga, plan, requestFactory.apply(plan), kind, scheduledNanos),
                            System.nanoTime());
        }
    }

    /** A verdict, a lookup or a waiting retry. Any of them can be the first to return the terminal state. */
    private final class Resolution extends SagaOperation {
        private final WaitingSaga saga;
        private final Outcome outcomeAtSubmission;

        Resolution(WaitingSaga saga, SagaPlan plan, ApiRequest request, LatencyKind kind, long scheduledNanos) {
            super(session, plan, request, kind, scheduledNanos);
            this.saga = saga;
            outcomeAtSubmission = session.sagas().getOutcome(plan);
        }

        /** Requests for one saga overlap, so an unfinished state contradicts only what was known before its request. */
        private boolean checkResult(Result result) {
            return result.state.isTerminal() ? checkConsistent(result) : checkConsistent(outcomeAtSubmission, result);
        }

        @Override
        protected void onAnswer(Result result, long nowNanos) {
            outstandingCount--;
            if (result.code.equals("stale_epoch")) {
                session.recorder().timeline().incrementCounter(Counter.STALE_VERDICT, nowNanos);
            } else if (!checkResult(result)) {
                saga.finished = true;
            } else if (result.state.isTerminal()) {
                // After a takeover, an earlier request also waits for the endpoint's delay. The new verdict is timed
                // itself.
                if (!saga.verdictDelayed || saga.verdictRequestNanos - getScheduledNanos() <= 0) {
                    recordLatency(nowNanos);
                }
                finishSaga(result, nowNanos);
            } else if (getRequest() instanceof CreateSaga) {
                reportViolation("a terminal state", result);
            } else {
                submitRequest(saga, SagaPlan::getWaitingRequest, LatencyKind.DECISION, getScheduledNanos());
            }
        }

        @Override
        protected long onOverloaded(String code, long nowNanos) {
            super.onOverloaded(code, nowNanos);
            return BACKOFF_NANOS;
        }

        @Override
        protected void onUnavailable(long nowNanos) {
            outstandingCount--;
        }

        private void finishSaga(Result result, long nowNanos) {
            if (saga.finished) {
                return;
            }
            saga.finished = true;
            session.sagas().setOutcome(getPlan(), Outcome.fromResult(result));
            session.recorder().countTerminal(result.state, nowNanos);
            if (contradictsVerdict(result, saga.verdict)) {
                reportViolation("verdict=%s of epoch=%d".formatted(saga.verdict, saga.epoch), result);
            } else if (saga.verdict == Verdict.PENDING && result.reason.equals("expired")) {
                recordExpiry(result, nowNanos);
            } else if (result.state == SagaState.COMPENSATED && !SagaKind.APPROVAL.expectsReason(result.reason)) {
                session.recorder().recordMiss(LatencyKind.DECISION, nowNanos, result.reason);
            }
        }

        private void recordExpiry(Result result, long nowNanos) {
            long deadlineNanos =
                    nowNanos - TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis() - saga.deadlineMillis);
            long lagMillis = Instant.parse(result.lastStepTime).toEpochMilli() - saga.deadlineMillis;
            session.recorder()
                    .timeline()
                    .recordLatency(
                            LatencyKind.EXPIRY,
                            deadlineNanos,
                            deadlineNanos + TimeUnit.MILLISECONDS.toNanos(lagMillis));
        }
    }
}
