package io.sagaledger.replica.endpoint;

import io.sagaledger.replica.EndpointBatch;
import io.sagaledger.replica.machine.EndpointCall;

/** An endpoint call, and the owner under whose epoch the work on it began. */
record ScheduledCall(CallOwner owner, EndpointCall call) {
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
