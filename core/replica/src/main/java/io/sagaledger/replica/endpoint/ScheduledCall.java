package io.sagaledger.replica.endpoint;

import io.sagaledger.replica.EndpointBatch;
import io.sagaledger.replica.machine.EndpointCall;

/**
 * An endpoint call, and the owner under whose epoch the work on it began.
 *
 * @param duplicate whether an overdue post also has this call
 */
record ScheduledCall(CallOwner owner, EndpointCall call, boolean duplicate) {
    ScheduledCall(CallOwner owner, EndpointCall call) {
        this(owner, call, false);
    }

    ScheduledCall withDuplicate(boolean isDuplicate) {
        return new ScheduledCall(owner, call, isDuplicate);
    }

    EndpointBatch.Line createLine() {
        return new EndpointBatch.Line(call, owner.getEpoch());
    }

    boolean isObsolete() {
        return !owner.isActive() || !owner.isPending(call);
    }

    /** Logs the endpoint's answer. Returns false if the call must be repeated. */
    boolean recordOutcome(EndpointBatch.Outcome outcome) {
        if (!owner.isActive()) {
            return true;
        }
        if (outcome.write() != null) {
            owner.addInternalWrite(outcome.write());
        }
        return outcome.answered();
    }
}
