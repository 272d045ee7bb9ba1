package io.sagaledger.replica;

import io.sagaledger.engine.ApprovalTask;
import org.jspecify.annotations.Nullable;

/** An approval task under the epoch in which the work on it began. */
record ApprovalCall(Replica replica, long epoch, ApprovalTask task) {
    /** Returns the owner that started the call, or null if its epoch has ended. */
    @Nullable
    Owner findOwner() {
        Owner owner = replica.getOwner();
        return owner != null && owner.getEpoch() == epoch ? owner : null;
    }

    boolean isObsolete() {
        return findOwner() == null || !replica.getMachine().isPending(task);
    }

    /** Logs the endpoint's answer. Returns false if the call must be repeated. */
    boolean recordVerdict(ApprovalBatch.@Nullable Verdict verdict) {
        Owner owner = findOwner();
        if (owner == null) {
            return true;
        }
        if (task.cancel()) {
            owner.addCancelDelivered(task.id());
            return true;
        }
        if (verdict != null && verdict != ApprovalBatch.Verdict.PENDING) {
            owner.addVerdict(task.id(), verdict == ApprovalBatch.Verdict.APPROVED);
        }
        return verdict != null;
    }
}
