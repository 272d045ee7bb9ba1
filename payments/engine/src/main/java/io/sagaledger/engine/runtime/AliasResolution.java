package io.sagaledger.engine.runtime;

import io.sagaledger.model.AliasHash;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.IsoData;
import io.sagaledger.model.PartyAliases;
import io.sagaledger.model.Problems;
import io.sagaledger.model.ResolvedAliases;
import io.sagaledger.model.Response;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.operation.alias.ResolveAlias;
import io.sagaledger.model.operation.cluster.FencedWrite;
import io.sagaledger.model.operation.transaction.TransferOutcomes;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.WriteCall;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the aliases of a transfer with their accounts, and submits it. The nearest replicas resolve them. A confirmed read follows only
 * if they miss, or if the payer's shard rejects an attestation. Each attempt that is rejected has had no effect.
 *
 * <p>A key is scoped to the payer's account, so a retry whose payer's alias has changed finds its original by the claim of its transaction id,
 * or by its stored outcome if the original does not hold that id.
 */
final class AliasResolution {
    /** A change renews its fence until its deadline, and an abandoned fence lasts as long again. The rest covers a takeover. */
    private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(2 * FencedWrite.TIMEOUT_MILLIS + 2_000);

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
    private final TransferCompletion completion;
    private Response.AliasAttestation payer = Response.AliasAttestation.NONE;
    private Response.AliasAttestation payee = Response.AliasAttestation.NONE;
    private @Nullable MachineResponse failure;
    private int pendingReadCount;
    private int rejectionCount;
    private long firstRejectionAgeNanos;

    AliasResolution(CreateTransfer transfer, WriteCall call, TransferCompletion completion) {
        this.completion = completion;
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
                            && (isPayer
                                    ? result.participantId() == getPayerParticipantId()
                                    : isCreditorAgent(result.participantId()))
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

    /** An alias at another participant than the one that a pacs.008 names counts as unknown. */
    private boolean isCreditorAgent(int participantId) {
        IsoData iso = transfer.attributes().iso();
        return iso == null || iso.creditorAgentId() == 0 || iso.creditorAgentId() == participantId;
    }

    /** Transaction ids are per participant. The caller fixes it, even the operator, because an alias can move to another one before a retry. */
    private int getPayerParticipantId() {
        return call.getPrincipal().participantId();
    }

    private void onAliasesRead() {
        if (failure != null) {
            completion.completeCall(failure);
        } else if (aliases.payer() != null && !payer.isPresent()) {
            findOriginal(
                    true,
                    () -> completion.completeCall(
                            call.getPrincipal().isOperator() ? OPERATOR_PAYER_NOT_FOUND : PAYER_NOT_FOUND));
        } else if (payer.recentlyMoved()) {
            // This only keeps a retry from leaving a declined duplicate on the new account.
            findOriginal(false, this::submitTransfer);
        } else {
            submitTransfer();
        }
    }

    /** An unknown payee is submitted too, because the request can be a retry. */
    private void submitTransfer() {
        submitWith(payer, response -> {
            if (Problems.STALE_ALIAS.equals(response) && tryCountRejection()) {
                resolveAliases();
            } else if (mayRetryOtherPayer(response)) {
                findOriginal(true, () -> completion.completeCall(response));
            } else {
                completion.completeCall(response);
            }
        });
    }

    /** Returns false after the timeout, which excludes the first attempt's wait for admission. */
    private boolean tryCountRejection() {
        if (rejectionCount++ == 0) {
            firstRejectionAgeNanos = call.getAgeNanos();
        }
        return call.getAgeNanos() - firstRejectionAgeNanos < TIMEOUT_NANOS;
    }

    /** The alias's present account can decline or refuse a retry of what its previous account has paid. A client repeats a request after a temporary error. */
    private boolean mayRetryOtherPayer(MachineResponse result) {
        return aliases.payer() != null
                && ((result instanceof Response.Transfer declined && TransferCompletion.hasEndedUnclaimed(declined))
                        || (result instanceof Response.Problem refusal && !Problems.mayHaveMovedMoney(refusal)));
    }

    /** Answers a request whose payer's alias named another account in an earlier attempt. Otherwise it runs {@code alternative}. */
    private void findOriginal(boolean confirmed, Runnable alternative) {
        TransferOutcomes outcomes = completion.getOutcomes();
        outcomes.createLookup(confirmed).findCurrentHolder(false, (claim, holder) -> {
            Runnable findOutcome = () -> outcomes.findStoredOutcome(confirmed, call::sendResponse, alternative);
            if (holder instanceof Response.Transfer original
                    && original.payer() != payer.account()
                    && Objects.equals(original.attributes().aliases().payer(), aliases.payer())) {
                if (transfer.isRetryOf(original)) {
                    submitRetry(original.payer(), findOutcome);
                } else {
                    outcomes.findStoredOutcome(
                            confirmed, call::sendResponse, () -> submitRetry(original.payer(), alternative));
                }
            } else if (claim != null && holder instanceof Response.Problem lost && lost.awaitsRepair()) {
                submitRetry(claim.account(), confirmed ? () -> call.sendResponse(lost) : alternative);
            } else if (confirmed && holder.isProblem() && !Problems.isTransferNotFound(holder)) {
                // A transfer may have started on the new account, so a refusal cannot promise that the request had no
                // effect.
                completion.completeCall(payer.isPresent() ? UNKNOWN_ORIGINAL : holder);
            } else {
                findOutcome.run();
            }
        });
    }

    /** Starts no new transfer. It runs {@code alternative} if {@code account} has neither the request's key nor its missing debit. */
    private void submitRetry(long account, Runnable alternative) {
        submitWith(Response.AliasAttestation.ofRetryOnly(account, getPayerParticipantId()), response -> {
            if (Problems.STALE_ALIAS.equals(response)) {
                alternative.run();
            } else {
                completion.completeCall(response);
            }
        });
    }

    private void submitWith(Response.AliasAttestation submittedPayer, Consumer<MachineResponse> callback) {
        ClaimResolution.submitTransfer(
                transfer.withResolvedAliases(new ResolvedAliases(submittedPayer, payee)),
                call,
                completion::isFinal,
                callback);
    }
}
