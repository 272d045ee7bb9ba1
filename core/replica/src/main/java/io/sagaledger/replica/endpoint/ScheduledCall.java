package io.sagaledger.replica.endpoint;

import io.sagaledger.replica.EndpointBatch;
import io.sagaledger.replica.machine.EndpointCall;

/**
 * An endpoint call, and the owner under whose epoch the work on it began.
 *
 * @param duplicate whether an overdue post also has this call
 * @param failureCount the weighted number of failed posts with this call, up to {@link #MAX_FAILURE_COUNT}
 * @param wasRefused false if {@code failureCount} only stands for failures that a {@link NoticeBacklog} does not record
 */
record ScheduledCall(CallOwner owner, EndpointCall call, boolean duplicate, int failureCount, boolean wasRefused) {
    static final int MAX_FAILURE_COUNT = 30;

    ScheduledCall(CallOwner owner, EndpointCall call) {
        this(owner, call, false, 0, false);
    }

    /** The notice may be one that the endpoint always refuses. As a failed call, it shares no post with a request. */
    static ScheduledCall createBacklogNotice(CallOwner owner, EndpointCall notice) {
        return new ScheduledCall(owner, notice, false, 1, false);
    }

    ScheduledCall withDuplicate(boolean isDuplicate) {
        return new ScheduledCall(owner, call, isDuplicate, failureCount, wasRefused);
    }

    /** A call that fails alone is probably the cause, so it counts for more failures than halving the largest post takes. */
    ScheduledCall withFailure(boolean wasAlone) {
        return new ScheduledCall(
                owner,
                call,
                duplicate,
                Math.min(failureCount + (wasAlone ? MAX_FAILURE_COUNT / 2 : 1), MAX_FAILURE_COUNT),
                true);
    }

    /** Returns whether this call is probably the cause of its failures. */
    boolean isSuspect() {
        return failureCount >= MAX_FAILURE_COUNT / 2;
    }

    /** Returns whether a resumed call is a request that no open post has, and that the endpoint has not refused. */
    boolean isLostRequest() {
        return failureCount == 0 && !duplicate && !call.isNotice();
    }

    boolean isObsolete() {
        return !owner.isActive() || !owner.isPending(call);
    }

    /** Logs the endpoint's answer, unless that to another copy of the call has been applied. Returns false if the call must be repeated. */
    boolean recordOutcome(EndpointBatch.Outcome outcome, boolean postIsOverdue) {
        if ((duplicate || postIsOverdue) ? isObsolete() : !owner.isActive()) {
            return true;
        }
        if (outcome.write() != null) {
            owner.addInternalWrite(outcome.write());
        }
        return outcome.answered();
    }
}
