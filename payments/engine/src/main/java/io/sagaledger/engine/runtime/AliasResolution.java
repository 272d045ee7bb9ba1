package io.sagaledger.engine.runtime;

import io.sagaledger.model.AliasHash;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.PartyAliases;
import io.sagaledger.model.Problems;
import io.sagaledger.model.ResolvedAliases;
import io.sagaledger.model.Response;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.operation.alias.ResolveAlias;
import io.sagaledger.model.operation.cluster.FencedWrite;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.WriteCall;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the aliases of a transfer with their accounts, and submits it. The nearest replicas resolve them. A confirmed read follows only
 * if they miss, or if the payer's shard rejects an attestation. Each attempt that is rejected has had no effect.
 */
final class AliasResolution {
    /** Covers the barrier of a move, and a takeover during it. */
    private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(FencedWrite.TIMEOUT_MILLIS);

    /** Equal for an alias that does not exist and for another participant's, which only the rate-limited lookup tells apart. */
    private static final Response.Problem PAYER_NOT_FOUND = new Response.Problem(
            ErrorCode.ALIAS_NOT_FOUND, "payer_alias names no account of the caller", Field.PAYER_ALIAS.getName());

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
                            && (!isPayer || call.getPrincipal().canAccess(result.participantId()))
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

    private void onAliasesRead() {
        if (failure != null) {
            call.sendResponse(failure);
        } else {
            submitTransfer();
        }
    }

    /** An unknown payee is submitted too, because the request can be a retry. */
    private void submitTransfer() {
        if (aliases.payer() != null && !payer.isPresent()) {
            call.sendResponse(PAYER_NOT_FOUND);
            return;
        }
        ClaimResolution.submitTransfer(
                transfer.withResolvedAliases(new ResolvedAliases(payer, payee)), call, _ -> true, response -> {
                    if (Problems.STALE_ALIAS.equals(response) && call.getAgeNanos() < TIMEOUT_NANOS) {
                        rejectionCount++;
                        resolveAliases();
                    } else {
                        call.sendResponse(response);
                    }
                });
    }
}
