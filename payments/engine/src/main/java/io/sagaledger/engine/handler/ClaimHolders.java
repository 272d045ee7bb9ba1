package io.sagaledger.engine.handler;

import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.engine.history.HistoryAppender;
import io.sagaledger.engine.history.TransferRecord;
import io.sagaledger.engine.history.TransferRecords;
import io.sagaledger.engine.message.ClaimGrant;
import io.sagaledger.engine.reconciliation.RefundOriginals;
import io.sagaledger.engine.saga.Saga;
import io.sagaledger.engine.saga.SagaDefinition;
import io.sagaledger.engine.saga.SagaEngine;
import io.sagaledger.engine.saga.StepKind;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.engine.step.SagaDefinitions;
import io.sagaledger.engine.table.ClaimGrants;
import io.sagaledger.engine.table.Loss;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.IsoData;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.SagaDetails;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransactionIds;
import io.sagaledger.model.operation.transaction.FindClaimHolder;
import io.sagaledger.model.operation.transaction.RequestOutcomeNotice;
import io.sagaledger.model.operation.transaction.ResolveClaim;
import io.sagaledger.model.operation.transfer.GetTransfer;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.Principal;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** Gives the sagas of this shard the claims of their transaction ids, and finds the transfer that holds a claim. */
public final class ClaimHolders {
    static final Response.Problem RECONCILIATION_IN_PROGRESS = new Response.Problem(
            ErrorCode.NO_QUORUM,
            "The payer's shard is being reconciled after a forced recovery. The request had no effect.");
    private static final Response.Problem LOST_HOLDER = Response.Problem.ofMissingDebit(
            "the transfer with this transaction_id was credited, but a forced recovery lost its record");

    private final MachineState state;
    private final MachineContext context;
    private final ClaimGrants grants;
    private final HistoryAppender history;
    private final SagaEngine engine;
    private final TransferQueries transfers;

    ClaimHolders(MachineState state, HistoryAppender history, SagaEngine engine, TransferQueries transfers) {
        this.state = state;
        this.history = history;
        this.engine = engine;
        this.transfers = transfers;
        context = state.context;
        grants = state.claimGrants;
    }

    /** The claim has committed, so the owner need not wait for the commit of its grant before it asks a bank. The verdict follows the grant in the log. */
    public void onGrantProposed(ClaimGrant grant) {
        Saga saga = state.sagas.findUnclaimed(grant);
        boolean isCallWithheld = saga != null && !engine.mayCallEndpoint(saga);
        grants.addProposal(grant);
        if (saga != null && isCallWithheld) {
            engine.callEndpoint(saga);
        }
    }

    public void applyGrant(ClaimGrant grant) {
        Saga saga = state.sagas.findUnclaimed(grant);
        if (saga == null) {
            grants.addEarlyGrant(grant);
        } else if (TransactionIds.isInWindow(
                        grant.getAnchorMillis(), saga.getFirstStep().timeMillis())
                // Lost entries may have ended the saga. Its request's ResolveClaim waits until that is known.
                && state.awaitedPeers.isEmpty()) {
            continueWithClaim(saga);
        }
        grants.removeProposal(grant);
    }

    ApplyResult resolveClaim(Caller caller, ResolveClaim request) {
        Saga saga = state.sagas.findById(request.id());
        if (saga == null) {
            return transfers.getTransfer(caller, new GetTransfer(request.id(), true));
        }
        if (saga.isUnclaimed()) {
            switch (request.outcome()) {
                case GRANTED -> continueWithClaim(saga);
                case DUPLICATE -> engine.compensateSaga(saga, Reason.DUPLICATE_TRANSACTION);
                case UNCHANGED -> {}
            }
        }
        return TransferResults.awaitState(context, caller, saga, request.stateMask());
    }

    ApplyResult requestNotice(Caller caller, RequestOutcomeNotice request) {
        Saga saga = state.sagas.findById(request.id());
        if (saga == null || !caller.principal().canAccess(saga.getPayerParticipantId())) {
            return transfers.getTransfer(caller, new GetTransfer(request.id(), true));
        }
        SagaDetails details = saga.getDetails();
        IsoData iso = Objects.requireNonNullElse(details.attributes().iso(), IsoData.EMPTY);
        saga.setDetails(details.withAttributes(details.attributes().withIso(iso.withPayerNotice())));
        state.sagas.updateDetails(saga);
        return new ApplyResult.Ready(saga.toResponse());
    }

    private void continueWithClaim(Saga saga) {
        boolean isCallWithheld = !engine.mayCallEndpoint(saga);
        boolean isAtClaimStep = saga.isWaitingFor(StepKind.AWAIT_CLAIM);
        if (engine.expireIfOverdue(saga)) {
            return;
        }
        // Otherwise the timer of OverdueClaim would load the saga again, after it has left the CPU caches.
        state.sagas.setTimer(saga, saga.getDeadlineMillis());
        SagaDefinition claimed = SagaDefinitions.getClaimedDefinition(saga.getDefinition());
        if (!isAtClaimStep) {
            saga.setDefinition(claimed);
            engine.storeWaitingSaga(saga);
            if (isCallWithheld) {
                engine.callEndpoint(saga);
            }
            return;
        }
        // The payee's participant can have begun to approve credits, or signed off, since that step was skipped.
        boolean repeatsApproval = claimed.getStep(saga.getStepIndex() - 1).name() == Step.Name.PAYEE_APPROVE
                && !saga.hasStep(Step.Name.PAYEE_APPROVE);
        saga.setDefinition(claimed);
        saga.setStepIndex(saga.getStepIndex() - (repeatsApproval ? 1 : 0));
        Reason suspension = SagaDecisions.checkSuspension(saga, state.settings);
        if (suspension == null) {
            engine.runSaga(saga);
        } else {
            engine.compensateSaga(saga, suspension);
        }
    }

    ApplyResult findHolder(Caller caller, FindClaimHolder request) {
        long keyHash = context.hashKey(request.account(), request.transactionId());
        ApplyResult result = readHolder(caller, request, keyHash);
        return request.detectsRefunds() ? RefundOriginals.detectRefunds(result, state, () -> keyHash) : result;
    }

    private ApplyResult readHolder(Caller caller, FindClaimHolder request, long keyHash) {
        // A claim that a retry has stored again after its loss is newer than its transfer, by up to the key period.
        long minTimeMillis = request.claim().anchorMillis()
                - TimeUnit.HOURS.toMillis(state.getRetention().keyHours())
                - TransactionIds.WINDOW_BEFORE_MILLIS;
        Predicate<TransferRecord> isHolder = transfer -> isHolder(transfer.toResponse(), request, minTimeMillis);
        Saga saga = state.sagas.findByKey(keyHash, request.account(), request.transactionId());
        TransferRecord inMemory =
                saga != null && isHolder.test(saga) ? saga : history.findRecentTransfer(keyHash, isHolder);
        Predicate<TransferRecord> isCovered = transfer -> request.claim()
                .coversTransfer(transfer.getPayer(), transfer.getFirstStep().timeMillis());
        if (inMemory != null && isCovered.test(inMemory)) {
            return transfers.getTransfer(caller, new GetTransfer(inMemory.getId(), request.confirmed()));
        }
        Principal principal = caller.principal();
        ApplyResult memoryResult = inMemory == null ? null : TransferQueries.showIfVisible(inMemory, principal);
        Response.Problem absence = describeAbsence(principal, request.claim(), keyHash);
        int shard = context.getShard();
        return new ApplyResult.Deferred(reader -> {
            // The account may have reused the id. Only a forced recovery leaves a holder that its claim does not cover.
            TransferRecord holder = TransferRecords.findNewest(
                    reader,
                    shard,
                    keyHash,
                    request.claim().anchorMillis() - TransactionIds.WINDOW_BEFORE_MILLIS,
                    isHolder.and(isCovered));
            if (holder == null && memoryResult != null) {
                return memoryResult;
            }
            if (holder == null) {
                holder = TransferRecords.findNewest(reader, shard, keyHash, minTimeMillis, isHolder);
            }
            return holder == null ? new ApplyResult.Ready(absence) : TransferQueries.showIfVisible(holder, principal);
        });
    }

    private static boolean isHolder(Response.Transfer transfer, FindClaimHolder request, long minTimeMillis) {
        return transfer.attributes().hasTransactionId()
                && transfer.payer() == request.account()
                && transfer.payerParticipantId() == request.claim().participantId()
                && transfer.packedKey().equals(request.transactionId())
                && transfer.reason() != Reason.DUPLICATE_TRANSACTION
                && (transfer.attributes().isUnclaimed()
                        ? request.claim().coversTransfer(transfer.payer(), transfer.getStartMillis())
                        : transfer.getStartMillis() >= minTimeMillis);
    }

    /** After a forced recovery, a holder can exist without a record on this shard. */
    private Response.Problem describeAbsence(Principal principal, Response.Claim claim, long keyHash) {
        if (!state.awaitedPeers.isEmpty()) {
            return RECONCILIATION_IN_PROGRESS;
        }
        boolean isLost = state.losses.listByKeyHash(keyHash).stream()
                .filter(loss -> loss.state() != Loss.State.RETRIED)
                .map(Loss::transfer)
                .anyMatch(lost -> lost.debitMissing()
                        && (principal.canAccess(claim.participantId())
                                || principal.canAccess(lost.payeeParticipantId())));
        return isLost ? LOST_HOLDER : Problems.TRANSFER_NOT_FOUND;
    }
}
