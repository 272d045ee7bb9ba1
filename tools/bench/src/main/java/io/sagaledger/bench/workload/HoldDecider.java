package io.sagaledger.bench.workload;

import io.sagaledger.bench.check.Outcome;
import io.sagaledger.bench.client.Result;
import io.sagaledger.bench.metrics.LatencyKind;

/** Decides a participant's oldest hold whenever a new one opens, so the number of open holds never falls. */
final class HoldDecider {
    private final Session session;
    private int targetHoldCount = -1;

    HoldDecider(Session session) {
        this.session = session;
    }

    void submitDecisions(long nowNanos) {
        OpenHolds holds = session.sagas().getOpenHolds();
        int holdCount = holds.drainInbox();
        if (targetHoldCount < 0) {
            targetHoldCount = holdCount;
        }
        for (; holdCount > targetHoldCount; holdCount--) {
            OpenHolds.Hold hold = holds.removeOldest();
            SagaPlan plan = session.sagas().getSaga(hold);
            session.sagas().setOutcome(plan, session.sagas().getOutcome(plan).withUnknownState());
            session.client().submitOperation(new HoldDecision(plan, hold.transferId(), nowNanos), nowNanos);
        }
    }

    private final class HoldDecision extends SagaOperation {
        HoldDecision(SagaPlan plan, String transferId, long scheduledNanos) {
            super(session, plan, plan.getDecisionRequest(transferId), LatencyKind.DECISION, scheduledNanos);
        }

        @Override
        protected void onAnswer(Result result, long nowNanos) {
            if (!result.state.isTerminal()) {
                reportViolation("a terminal state", result);
            } else if (checkConsistent(result)) {
                session.sagas().setOutcome(getPlan(), Outcome.fromResult(result));
                recordTerminal(result, nowNanos);
            }
        }

        @Override
        protected long onOverloaded(String code, long nowNanos) {
            super.onOverloaded(code, nowNanos);
            return BACKOFF_NANOS;
        }
    }
}
