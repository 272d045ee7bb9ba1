package io.sagaledger.simulator.history;

import io.sagaledger.engine.runtime.ApprovalBatch;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.transfer.SubmitVerdict;
import io.sagaledger.simulator.cluster.ApprovalEndpoint;
import io.sagaledger.simulator.cluster.SimulatedCluster;
import io.sagaledger.simulator.runtime.Invariant;
import java.util.List;

/** Checks that only a verdict of the current epoch decides a saga, and that compensation sends a cancel notice. */
final class ApprovalChecker {
    private final SimulatedCluster cluster;
    private final ApprovalEndpoint endpoint;
    private final FinalLedger ledger;
    private final WriteIndex writes;

    ApprovalChecker(SimulatedCluster cluster, FinalLedger ledger, WriteIndex writes) {
        this.cluster = cluster;
        this.endpoint = cluster.getApprovalEndpoint();
        this.ledger = ledger;
        this.writes = writes;
    }

    void checkApprovals() {
        for (Response.Transfer transfer : ledger.getTransfers()) {
            transfer.steps().stream()
                    .filter(step -> step.name() == Step.Name.APPROVE)
                    .forEach(step -> checkVerdict(transfer, step));
        }
        List.copyOf(endpoint.getCalls()).forEach(this::checkCall);
    }

    private void checkVerdict(Response.Transfer transfer, Step step) {
        var verdict = new SubmitVerdict(transfer.id(), transfer.reason() != Reason.DECLINED, step.epoch());
        Invariant.EPOCH_FENCING.checkCondition(
                endpoint.hasAnswered(verdict) || writes.containsDecision(transfer, verdict),
                "%s needs %s, which nobody gave",
                transfer,
                verdict);
    }

    private void checkCall(ApprovalBatch.Line line) {
        Response.Transfer transfer = ledger.getTransfer(line.task().id());
        if (transfer.state() == TransferState.COMPLETED) {
            Invariant.CANCEL_NOTICE.checkCondition(
                    !line.task().cancel(), "the endpoint got a cancel notice for %s", transfer);
            Invariant.EPOCH_FENCING.checkCondition(
                    transfer.steps().stream().anyMatch(step -> step.name() == Step.Name.APPROVE),
                    "%s skipped its approval",
                    transfer);
        } else {
            boolean notified = cluster.getScheduler()
                    .runUntil(() -> endpoint.isCancelled(transfer.id()), SimulatedCluster.LIVENESS_TIMEOUT_NANOS);
            Invariant.CANCEL_NOTICE.checkCondition(notified, "the endpoint got no cancel notice for %s", transfer);
        }
    }
}
