package io.sagaledger.simulator.history;

import io.sagaledger.engine.step.ApproveStep;
import io.sagaledger.engine.table.ApprovalTask;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.Response;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.transfer.SubmitVerdict;
import io.sagaledger.simulator.cluster.ApprovalEndpoint;
import io.sagaledger.simulator.cluster.SimulatedCluster;
import io.sagaledger.simulator.runtime.Invariant;
import java.util.List;

/** Checks that only a verdict of its own role and of the current epoch decides a step, and that each endpoint is told the outcome. */
final class ApprovalChecker {
    private final SimulatedCluster cluster;
    private final ApprovalEndpoint endpoint;
    private final FinalLedger ledger;
    private final WriteIndex writes;
    private final ParticipantChecker participants;

    ApprovalChecker(SimulatedCluster cluster, FinalLedger ledger, WriteIndex writes, ParticipantChecker participants) {
        this.participants = participants;
        this.cluster = cluster;
        this.endpoint = cluster.getApprovalEndpoint();
        this.ledger = ledger;
        this.writes = writes;
    }

    void checkApprovals() {
        for (Response.Transfer transfer : ledger.getTransfers()) {
            // AccessChecker lets the payee's participant see such a transfer.
            // A participant that was offline may not have been asked. If it was, checkCall demands the notice.
            if (transfer.creditApprovalRequested() && !isOfflineDecline(transfer)) {
                checkNotice(transfer, ApprovalRole.PAYEE);
            }
            for (ApprovalRole role : ApprovalRole.values()) {
                transfer.steps().stream()
                        .filter(step -> step.name() == role.getStep())
                        .forEach(step -> checkVerdict(transfer, role, step));
            }
        }
        List.copyOf(endpoint.getCalls()).forEach(line -> checkCall(line.task()));
    }

    private void checkVerdict(Response.Transfer transfer, ApprovalRole role, Step step) {
        var verdict = new SubmitVerdict(
                transfer.id(), role, transfer.reason() != role.getDeclineReason(), step.epoch(), null);
        boolean wasOffline = role == ApprovalRole.PAYEE && isOfflineDecline(transfer);
        Invariant.EPOCH_FENCING.checkCondition(
                wasOffline || endpoint.hasAnswered(verdict) || writes.containsDecision(transfer, verdict),
                "%s needs %s, which nobody gave",
                transfer,
                verdict);
    }

    private boolean isOfflineDecline(Response.Transfer transfer) {
        return transfer.reason() == ApprovalRole.PAYEE.getDeclineReason()
                && endpoint.hasBeenUnreachable()
                && ApproveStep.OFFLINE_PAYEE_REASON_CODE.equals(
                        transfer.attributes().getReasonCode());
    }

    private void checkCall(ApprovalTask task) {
        Response.Transfer transfer = ledger.getTransfer(task.id());
        if (task.isRecallNotice()) {
            // RecallChecker checks the type and the amount.
            Invariant.OUTCOME_NOTICE.checkCondition(
                    transfer.kind() == TransferKind.RECALL
                            && (task.participantId() == transfer.payerParticipantId()
                                    || task.participantId() == transfer.payeeParticipantId()),
                    "%s is no notice for a participant of the recall %s",
                    task,
                    transfer);
            return;
        }
        boolean completed = transfer.state() == TransferState.COMPLETED;
        Invariant.OUTCOME_NOTICE.checkCondition(
                !task.isNotice() || completed == (task.type() == ApprovalTask.Type.CREDIT_NOTICE),
                "%s contradicts %s",
                task,
                transfer);
        Invariant.EPOCH_FENCING.checkCondition(
                !completed || Observations.hasStep(transfer, task.role().getStep()),
                "%s skipped the approval of %s",
                transfer,
                task);
        if (!completed || task.role() == ApprovalRole.PAYEE) {
            checkNotice(transfer, task.role());
        }
    }

    private void checkNotice(Response.Transfer transfer, ApprovalRole role) {
        // The removal of a URL discards its notices.
        if (role == ApprovalRole.PAYEE && participants.mayHaveRemovedCreditApproval(transfer)) {
            return;
        }
        boolean notified = cluster.getScheduler()
                .runUntil(
                        () -> endpoint.hasReceivedNotice(transfer.id(), role), SimulatedCluster.LIVENESS_TIMEOUT_NANOS);
        Invariant.OUTCOME_NOTICE.checkCondition(
                notified, "the endpoint for role=%s got no notice for %s", role, transfer);
    }
}
