package io.sagaledger.engine.runtime;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.IsoData;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransactionIds;
import io.sagaledger.model.TransferResponseRow;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.TransferView;
import io.sagaledger.model.operation.account.GetAccountProfile;
import io.sagaledger.model.operation.transaction.ClaimTransaction;
import io.sagaledger.model.operation.transaction.FindClaimHolder;
import io.sagaledger.model.operation.transaction.ResolveClaim;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.WriteCall;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Executes one request for a transfer with a transaction id. The replica that admits the transfer sends its first claim, which normally suffices.
 * If the payer's shard answers without the claim, it finds out who holds the id, replaces a claim that can have no holder, and tells
 * that shard the result. The engine's page explains why that is safe.
 */
final class ClaimResolution {
    /** Each further one follows another request's claim that never got a holder. */
    private static final int MAX_REPLACEMENT_COUNT = 8;

    private static final Response.Problem UNRESOLVED = new Response.Problem(
            ErrorCode.OUTCOME_UNKNOWN,
            "The transfer has started, but its transaction_id could not be checked. Retry it.");

    private final CreateTransfer request;
    private final PackedKey transactionId;
    private final WriteCall call;
    private final Predicate<TransferView> isFinal;
    private final Consumer<MachineResponse> callback;
    private int replacementCount;
    private long contentHash = ClaimTransaction.NO_CONTENT;

    private ClaimResolution(
            CreateTransfer request,
            WriteCall call,
            Predicate<TransferView> isFinal,
            Consumer<MachineResponse> callback) {
        this.request = request;
        this.call = call;
        this.isFinal = isFinal;
        this.callback = callback;
        transactionId = request.packedKey().normalize();
    }

    /** Like {@link WriteCall#submitWrite}, for a transfer with or without a transaction id. A transfer that has ended unclaimed
     * reaches {@code callback} only if it does not hold its id. */
    static void submitTransfer(
            CreateTransfer request,
            WriteCall call,
            Predicate<TransferView> isFinal,
            Consumer<MachineResponse> callback) {
        if (!request.attributes().hasTransactionId()) {
            call.submitWrite(request, row -> isFinal.test(new TransferResponseRow(row)), callback);
            return;
        }
        new ClaimResolution(request, call, isFinal, callback).submitWrite(request);
    }

    /** Returns the claim that accompanies {@code request}, or null. The operator's request does not tell the payer's participant. */
    static @Nullable ClaimTransaction createFirstClaim(Principal caller, CreateTransfer request) {
        if (!request.attributes().hasTransactionId() || request.isClaimChecked() || caller.isOperator()) {
            return null;
        }
        return new ClaimTransaction(
                caller.participantId(),
                request.packedKey().normalize(),
                request.account(),
                ClaimTransaction.NOT_STARTED,
                ClaimTransaction.NO_VERSION,
                request.deadlineMillis());
    }

    private void submitWrite(CreateTransfer write) {
        call.submitWrite(write, row -> endsCall(new TransferResponseRow(row)), response -> {
            if (response.equals(TransactionIds.CLAIM_CHECK_REQUIRED)) {
                findParticipant();
            } else if (response instanceof Response.Transfer transfer && needsClaim(transfer)) {
                claimFor(transfer, ClaimTransaction.NO_VERSION);
            } else {
                callback.accept(response);
            }
        });
    }

    private boolean endsCall(TransferView result) {
        return !needsClaim(result) && isFinal.test(result);
    }

    /** Tests the state first, which saves decoding the attributes. */
    private static boolean needsClaim(TransferView transfer) {
        return transfer.state() != TransferState.COMPLETED
                && transfer.reason() != Reason.DUPLICATE_TRANSACTION
                && transfer.attributes().isUnclaimed();
    }

    private void findParticipant() {
        if (!call.getPrincipal().isOperator()) {
            checkClaim(call.getPrincipal().participantId());
            return;
        }
        call.submitRequest(new GetAccountProfile(request.account(), true), response -> {
            if (response instanceof Response.AccountProfile profile) {
                checkClaim(profile.participantId());
            } else {
                callback.accept(response);
            }
        });
    }

    /** No transfer has started, so a problem ends the request as it is. */
    private void checkClaim(int participantId) {
        submitClaim(
                participantId,
                ClaimTransaction.NOT_STARTED,
                ClaimTransaction.NO_VERSION,
                request.deadlineMillis(),
                response -> {
                    if (!(response instanceof Response.Claim claim)) {
                        callback.accept(response);
                        return;
                    }
                    readHolder(claim, 0, holder -> {
                        if (exists(holder) || Problems.isTransferNotFound(holder)) {
                            submitWrite(request.withClaimChecked(exists(holder)));
                        } else {
                            callback.accept(holder);
                        }
                    });
                });
    }

    private void claimFor(Response.Transfer transfer, int replacedVersion) {
        // A transfer that has ended moves no money with its claim, and uses its id like any other.
        long deadlineMillis = transfer.state().isTerminal() ? CreateTransfer.NO_DEADLINE : request.deadlineMillis();
        submitClaim(
                transfer.payerParticipantId(), transfer.getStartMillis(), replacedVersion, deadlineMillis, response -> {
                    switch (response) {
                        case Response.Claim claim
                        when claim.coversTransfer(transfer.payer(), transfer.getStartMillis()) ->
                            reportOutcome(transfer, ResolveClaim.Outcome.GRANTED);
                        case Response.Claim claim ->
                            // A saga in flight keeps every other transfer of its account from starting with that key.
                            checkHolder(
                                    transfer,
                                    claim,
                                    0,
                                    claim.account() == transfer.payer()
                                            && !transfer.state().isTerminal());
                        case Response.Problem problem
                        when problem.code() == ErrorCode.DEADLINE_PASSED -> claimAfterExpiry(transfer);
                        case Response.MessageOutcome _ -> reportOutcome(transfer, ResolveClaim.Outcome.DUPLICATE);
                        default -> callback.accept(UNRESOLVED);
                    }
                });
    }

    private void claimAfterExpiry(Response.Transfer transfer) {
        call.submitRequest(
                new ResolveClaim(transfer.id(), ResolveClaim.Outcome.UNCHANGED, TransferState.TERMINAL_MASK),
                response -> {
                    if (response instanceof Response.Transfer ended && needsClaim(ended)) {
                        claimFor(ended, ClaimTransaction.NO_VERSION);
                    } else {
                        callback.accept(response.isProblem() ? UNRESOLVED : response);
                    }
                });
    }

    private void checkHolder(
            Response.Transfer transfer, Response.Claim claim, long minLogTimeMillis, boolean isAbsenceFinal) {
        readHolder(claim, minLogTimeMillis, holder -> {
            if (holder instanceof Response.Transfer other && other.id().equals(transfer.id())) {
                reportOutcome(transfer, ResolveClaim.Outcome.UNCHANGED);
            } else if (exists(holder)) {
                reportOutcome(transfer, ResolveClaim.Outcome.DUPLICATE);
            } else if (!Problems.isTransferNotFound(holder) || replacementCount == MAX_REPLACEMENT_COUNT) {
                callback.accept(UNRESOLVED);
            } else if (isAbsenceFinal) {
                replacementCount++;
                claimFor(transfer, claim.version());
            } else {
                checkHolder(transfer, claim, claim.getWindowEndMillis(), true);
            }
        });
    }

    /** A holder whose record a forced recovery has lost is reported as {@code invalid_state}. */
    private static boolean exists(Response holder) {
        return !(holder instanceof Response.Problem problem) || problem.code() == ErrorCode.INVALID_STATE;
    }

    private void reportOutcome(Response.Transfer transfer, ResolveClaim.Outcome outcome) {
        if (transfer.state().isTerminal()) {
            answerWith(transfer, outcome);
            return;
        }
        call.submitRequest(
                new ResolveClaim(
                        transfer.id(), outcome, request.getAnsweredStateMask() & ~TransferState.CLAIM_OVERDUE_BIT),
                response -> answerWith(response.isProblem() ? UNRESOLVED : response, outcome));
    }

    private void answerWith(MachineResponse result, ResolveClaim.Outcome outcome) {
        if (outcome != ResolveClaim.Outcome.DUPLICATE
                && result instanceof Response.Transfer holder
                && holder.state().isTerminal()
                && needsClaim(holder)) {
            call.sendResponse(holder);
        } else {
            callback.accept(result);
        }
    }

    private void submitClaim(
            int participantId,
            long anchorMillis,
            int replacedVersion,
            long deadlineMillis,
            Consumer<MachineResponse> claimCallback) {
        IsoData iso = request.attributes().iso();
        var claim = new ClaimTransaction(
                participantId,
                transactionId,
                request.account(),
                anchorMillis,
                replacedVersion,
                deadlineMillis,
                contentHash,
                iso == null ? 0 : iso.creationMillis());
        call.submitRequest(claim, response -> {
            if (!response.equals(TransactionIds.CONTENT_HASH_REQUIRED)) {
                claimCallback.accept(response);
            } else if (iso != null && iso.detailsHash() == IsoData.NO_DETAILS_HASH) {
                // The gateway has not seen the finalization of level 6 yet, so the request would not match its own
                // rejection.
                claimCallback.accept(UNRESOLVED);
            } else {
                contentHash = request.toMessageKey(participantId).contentHash();
                submitClaim(participantId, anchorMillis, replacedVersion, deadlineMillis, claimCallback);
            }
        });
    }

    private void readHolder(Response.Claim claim, long minLogTimeMillis, Consumer<Response> holderCallback) {
        call.submitRequest(
                new FindClaimHolder(claim, transactionId, minLogTimeMillis, true, false),
                response -> holderCallback.accept((Response) response));
    }
}
