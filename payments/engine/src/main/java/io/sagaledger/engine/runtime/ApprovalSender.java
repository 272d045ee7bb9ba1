package io.sagaledger.engine.runtime;

import io.sagaledger.engine.step.ApproveStep;
import io.sagaledger.engine.table.ApprovalTask;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.Settings;
import io.sagaledger.model.operation.transfer.DeclineOfflinePayee;
import io.sagaledger.replica.EndpointBatch;
import io.sagaledger.replica.EndpointSender;
import io.sagaledger.replica.machine.EndpointCall;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.MachineRequest;
import org.jspecify.annotations.Nullable;

/** A worker's {@link EndpointSender} in the terms of payments: calls are approval requests and notices. */
public interface ApprovalSender extends EndpointSender {
    /** Like {@link #sendBatch}. */
    void sendApprovals(ApprovalBatch batch, long nowNanos);

    /** Returns whether no serving site has reached the participant for several seconds. */
    boolean isOffline(int participantId, ApprovalRole role);

    @Override
    default void sendBatch(EndpointBatch calls, long nowNanos) {
        var task = (ApprovalTask) calls.getCall(0);
        Settings.Participant participant =
                ((Settings) calls.getSettings()).participantsById().get(task.participantId());
        ApprovalRole role = participant == null ? null : task.findEndpointRole(participant);
        if (participant != null && role != null) {
            sendApprovals(new ApprovalBatch(participant, role, calls), nowNanos);
        } else if (participant != null && task.isSenderOutcome()) {
            // The participant has stopped pulling and has no URL. It gets these once it has either again.
            calls.onFailure(EndpointBatch.Failure.UNAVAILABLE);
        } else {
            // The endpoint was removed, or lost in a forced recovery. Nobody is left to notify, and undecided sagas
            // wait for a verdict or their deadline.
            ApprovalBatch.recordAnswers(calls, _ -> null);
        }
    }

    @Override
    default @Nullable MachineRequest findOfflineAnswer(EndpointCall call, long epoch, int featureLevel) {
        var task = (ApprovalTask) call;
        if (task.isNotice() || task.role() != ApprovalRole.PAYEE || !isOffline(task.participantId(), task.role())) {
            return null;
        }
        return featureLevel >= FeatureLevel.LEVEL_6
                ? new DeclineOfflinePayee(task.id(), epoch)
                : ApproveStep.createOfflineVerdict(task.id(), epoch);
    }
}
