package io.sagaledger.replica;

import org.jspecify.annotations.Nullable;

/** An endpoint call under the epoch in which the work on it began. */
record ScheduledCall(Replica replica, EndpointBatch.Line line) {
    /** Returns the owner that started the call, or null if its epoch has ended. */
    @Nullable
    Owner findOwner() {
        Owner owner = replica.getOwner();
        return owner != null && owner.getEpoch() == line.epoch() ? owner : null;
    }

    boolean isObsolete() {
        return findOwner() == null || !replica.getMachine().isPending(line.call());
    }

    /** Logs the endpoint's answer. Returns false if the call must be repeated. */
    boolean recordOutcome(EndpointBatch.Outcome outcome) {
        Owner owner = findOwner();
        if (owner == null) {
            return true;
        }
        if (outcome.write() != null) {
            owner.addInternalWrite(outcome.write());
        }
        return outcome.answered();
    }
}
