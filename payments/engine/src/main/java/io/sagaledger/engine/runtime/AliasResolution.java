package io.sagaledger.engine.runtime;

import io.sagaledger.model.AliasHash;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.PartyAliases;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Reason;
import io.sagaledger.model.ResolvedAliases;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferResponseRow;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.TransferView;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.operation.alias.ResolveAlias;
import io.sagaledger.model.operation.cluster.FencedWrite;
import io.sagaledger.model.operation.transaction.TransactionLookup;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.ResponseRow;
import io.sagaledger.replica.machine.WriteCall;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the aliases of a transfer with their accounts, and submits it. The nearest replicas resolve them. A confirmed read follows only
 * if they miss, or if the payer's shard rejects an attestation. Each attempt that is rejected has had no effect.
 *
 * <p>A key is scoped to the payer's account, so a retry whose payer's alias has changed finds its original by the claim of its transaction id.
 */
final class AliasResolution {
    /** Covers the barrier of a move, and a takeover during it. */
    private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(FencedWrite.TIMEOUT_MILLIS);

    /** Equal for an alias that does not exist and for another participant's, which only the rate-limited lookup tells apart. */
    private static final Response.Problem PAYER_NOT_FOUND = new Response.Problem(
            ErrorCode.ALIAS_NOT_FOUND, "payer_alias names no account of the caller", Field.PAYER_ALIAS.getName());

    private static final Response.Problem OPERATOR_PAYER_NOT_FOUND = new Response.Problem(
            ErrorCode.ALIAS_NOT_FOUND,
            "payer_alias names no account without a participant. For a participant's account, use its token or payer.",
            Field.PAYER_ALIAS.getName());

    private static final Response.Problem UNKNOWN_ORIGINAL = new Response.Problem(
            ErrorCode.OUTCOME_UNKNOWN,
            "Another account may have used this transaction_id, and its transfer could not be read. Retry the request.");

    private final CreateTransfer transfer;
    private final PartyAliases aliases;
    private final WriteCall call;
    private Response.AliasAttestation payer = Response.AliasAttestation.NONE;
    private Response.AliasAttestation payee = Response.AliasAttestation.NONE;
    private @Nullable MachineResponse failure;
    private int pendingReadCount;
    private int rejectionCount;

    AliasResolution(CreateTransfer transfer, WriteCall call) {
        this.transfer = transfer;
        this.call = call;
        aliases = transfer.attributes().aliases();
    }

    void resolveAliases() {
        AliasHash payerAlias = aliases.payer();
        AliasHash payeeAlias = aliases.payee();
        pendingReadCount = (payerAlias == null ? 0 : 1) + (payeeAlias == null ? 0 : 1);
        if (payerAlias != null) {
            readAlias(payerAlias, true, rejectionCount > 0);
        }
        if (payeeAlias != null) {
            readAlias(payeeAlias, false, rejectionCount > 0);
        }
    }

    private void readAlias(AliasHash alias, boolean isPayer, boolean confirmed) {
        call.submitRequest(new ResolveAlias(alias, confirmed, rejectionCount > 1), response -> {
            Response.AliasAttestation attestation = response instanceof Response.AliasAttestation result
                            && (!isPayer || result.participantId() == getPayerParticipantId())
                    ? result
                    : Response.AliasAttestation.NONE;
            if (!attestation.isPresent() && !confirmed && !response.isProblem()) {
                readAlias(alias, isPayer, true);
                return;
            }
            if (response.isProblem()) {
                failure = response;
            } else if (isPayer) {
                payer = attestation;
            } else {
                payee = attestation;
            }
            if (--pendingReadCount == 0) {
                onAliasesRead();
            }
        });
    }

    /** Transaction ids are per participant. The caller fixes it, even the operator, because an alias can move to another one before a retry. */
    private int getPayerParticipantId() {
        return call.getPrincipal().participantId();
    }

    private void onAliasesRead() {
        if (failure != null) {
            call.sendResponse(failure);
        } else if (aliases.payer() != null && !payer.isPresent()) {
            followClaim(
                    true,
                    () -> call.sendResponse(
                            call.getPrincipal().isOperator() ? OPERATOR_PAYER_NOT_FOUND : PAYER_NOT_FOUND));
        } else if (payer.recentlyMoved()) {
            // This only keeps a retry from leaving a declined duplicate on the new account.
            followClaim(false, this::submitTransfer);
        } else {
            submitTransfer();
        }
    }

    /** An unknown payee is submitted too, because the request can be a retry. */
    private void submitTransfer() {
        submitWith(payer, row -> !mayRetryOtherPayer(new TransferResponseRow(row)), response -> {
            if (Problems.STALE_ALIAS.equals(response) && call.getAgeNanos() < TIMEOUT_NANOS) {
                rejectionCount++;
                resolveAliases();
            } else if (response instanceof Response.Transfer declined && mayRetryOtherPayer(declined)) {
                followClaim(declined.reason() == Reason.DUPLICATE_TRANSACTION, () -> call.sendResponse(declined));
            } else if (response instanceof Response.Problem refusal && mayRetryOtherPayer(refusal)) {
                followClaim(true, () -> call.sendResponse(refusal));
            } else {
                call.sendResponse(response);
            }
        });
    }

    private boolean mayRetryOtherPayer(TransferView result) {
        return aliases.payer() != null
                && result.state() == TransferState.COMPENSATED
                && (result.reason() == Reason.DUPLICATE_TRANSACTION
                        || result.attributes().isUnclaimed());
    }

    /** The alias's present account can refuse a retry of what its previous account has paid. A client repeats a request after a temporary error. */
    private boolean mayRetryOtherPayer(Response.Problem refusal) {
        return aliases.payer() != null
                && switch (refusal.code()) {
                    case OVERLOADED, QUOTA_EXCEEDED, CAPACITY_EXCEEDED, NO_QUORUM, OUTCOME_UNKNOWN -> false;
                    default -> true;
                };
    }

    /**
     * Submits the request as a retry to the account that holds its transaction id, if the payer's alias named that account before. Otherwise it
     * runs {@code alternative}.
     */
    private void followClaim(boolean confirmed, Runnable alternative) {
        int participantId = getPayerParticipantId();
        new TransactionLookup(
                        (read, callback) -> call.submitRequest(read, response -> callback.accept((Response) response)),
                        participantId,
                        null,
                        transfer.packedKey().normalize(),
                        confirmed)
                .findTransfer(found -> {
                    if (found instanceof Response.Transfer original
                            && original.payer() != payer.account()
                            && Objects.equals(original.attributes().aliases().payer(), aliases.payer())) {
                        submitWith(
                                Response.AliasAttestation.ofRetryOnly(original.payer(), participantId),
                                _ -> true,
                                response -> {
                                    // The original's key has expired.
                                    if (Problems.STALE_ALIAS.equals(response)) {
                                        alternative.run();
                                    } else {
                                        call.sendResponse(response);
                                    }
                                });
                    } else if (confirmed && found.isProblem() && !Problems.isTransferNotFound(found)) {
                        // A transfer may have started on the new account, so a refusal cannot promise that the request
                        // had no effect.
                        call.sendResponse(
                                payer.isPresent() && ((Response.Problem) found).code() != ErrorCode.INVALID_STATE
                                        ? UNKNOWN_ORIGINAL
                                        : found);
                    } else {
                        alternative.run();
                    }
                });
    }

    private void submitWith(
            Response.AliasAttestation submittedPayer,
            Predicate<ResponseRow> isFinal,
            Consumer<MachineResponse> callback) {
        ClaimResolution.submitTransfer(
                transfer.withResolvedAliases(new ResolvedAliases(submittedPayer, payee)), call, isFinal, callback);
    }
}
