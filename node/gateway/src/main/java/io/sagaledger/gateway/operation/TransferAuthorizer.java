package io.sagaledger.gateway.operation;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import io.sagaledger.replica.machine.Principal;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Enforces the rights of the payee's participant: to see, accept, reject and refund a transfer. The payer's shard cannot,
 * because it does not know who holds the payee until the credit. Confined to one event loop.
 */
public final class TransferAuthorizer {
    static final Response.Problem TRANSFER_NOT_FOUND =
            new Response.Problem(ErrorCode.TRANSFER_NOT_FOUND, "no transfer with this id is visible to the caller");
    private static final Response.Problem NOT_PAYEE = new Response.Problem(
            ErrorCode.FORBIDDEN, "only the payee's participant may accept, reject or refund a transfer");

    private final BackendClient client;
    private final AccountOwners accountOwners;
    private final int shardCount;

    /** A refund before its original has been read. */
    record Refund(String key, long amount, TransferId original) {}

    /** Receives the result of an authorization check. */
    @FunctionalInterface
    public interface DecisionListener {
        void onDecision(boolean allowed);
    }

    public TransferAuthorizer(BackendClient client, int shardCount) {
        this.shardCount = shardCount;
        this.client = client;
        this.accountOwners = new AccountOwners(client);
    }

    /** Decides whether {@code principal} may see {@code transfer}. Calls one of the callbacks, possibly during this call. */
    public void checkVisibility(
            Principal principal,
            Response.Transfer transfer,
            DecisionListener listener,
            Consumer<? super Response.Problem> onFailure) {
        if (principal.canAccess(transfer.payerParticipantId())) {
            listener.onDecision(true);
        } else {
            checkPayee(principal, transfer, listener, onFailure);
        }
    }

    void readTransfer(Principal principal, Request.GetTransfer request, Consumer<Response> callback) {
        client.submitRequest(principal, request, response -> {
            if (response instanceof Response.Transfer transfer) {
                checkVisibility(
                        principal,
                        transfer,
                        visible -> callback.accept(visible ? transfer : TRANSFER_NOT_FOUND),
                        callback);
            } else {
                callback.accept(isNotFound(response) ? TRANSFER_NOT_FOUND : response);
            }
        });
    }

    /** The shard forbids everyone but the payer. A caller that may not see the transfer must not learn that it exists. */
    void submitVerdict(Principal principal, Request.SubmitVerdict verdict, Consumer<Response> callback) {
        client.submitRequest(principal, verdict, response -> {
            if (response instanceof Response.Problem problem && problem.code() == ErrorCode.FORBIDDEN) {
                readTransfer(
                        principal,
                        new Request.GetTransfer(verdict.id(), true),
                        read -> callback.accept(read instanceof Response.Transfer ? problem : read));
            } else {
                callback.accept(isNotFound(response) ? TRANSFER_NOT_FOUND : response);
            }
        });
    }

    void decideHold(Principal principal, Request.ForTransfer decision, Consumer<Response> callback) {
        if (principal.isOperator()) {
            client.submitRequest(principal, decision, callback);
            return;
        }
        // The payee never changes, so any state of the transfer is sufficient.
        findTransfer(
                new Request.GetTransfer(decision.id(), false),
                _ -> true,
                callback,
                transfer -> runIfPayee(
                        principal, transfer, callback, () -> client.submitRequest(principal, decision, callback)));
    }

    void refundTransfer(Principal principal, Refund refund, Consumer<Response> callback) {
        findTransfer(
                new Request.GetTransfer(refund.original(), false),
                TransferState::isTerminal,
                failure -> {
                    if (isNotFound(failure)) {
                        new RefundRetry(client, principal, refund, callback).searchShards(shardCount);
                    } else {
                        callback.accept(failure);
                    }
                },
                original -> runIfPayee(
                        principal, original, callback, () -> submitRefund(principal, refund, original, callback)));
    }

    private void submitRefund(
            Principal principal, Refund refund, Response.Transfer original, Consumer<Response> callback) {
        if (original.kind() == TransferKind.DEPOSIT || original.kind() == TransferKind.WITHDRAWAL) {
            callback.accept(
                    new Response.Problem(ErrorCode.INVALID_STATE, "a deposit or withdrawal cannot be refunded"));
        } else if (original.state() != TransferState.COMPLETED) {
            String state = original.state().name().toLowerCase(Locale.ROOT);
            callback.accept(new Response.Problem(
                    ErrorCode.INVALID_STATE, "a refund needs state=completed, but the transfer has state=" + state));
        } else {
            long finishedAtMillis = original.steps().getLast().timeMillis();
            Request request = new Request.CreateRefund(
                    original.payee(),
                    refund.key(),
                    original.payer(),
                    refund.amount(),
                    original.id(),
                    original.capturedAmount(),
                    finishedAtMillis);
            client.submitRequest(principal, request, callback);
        }
    }

    /** Repeats a local read as a confirmed read unless it finds the transfer in a state that {@code isSufficient} accepts. */
    private void findTransfer(
            Request.GetTransfer request,
            Predicate<TransferState> isSufficient,
            Consumer<Response> onFailure,
            Consumer<Response.Transfer> onTransfer) {
        client.submitRequest(Principal.OPERATOR, request, response -> {
            if (response instanceof Response.Transfer transfer
                    && (request.confirmed() || isSufficient.test(transfer.state()))) {
                onTransfer.accept(transfer);
            } else if (response instanceof Response.Problem && !isNotFound(response)) {
                onFailure.accept(response);
            } else if (request.confirmed()) {
                onFailure.accept(TRANSFER_NOT_FOUND);
            } else {
                findTransfer(new Request.GetTransfer(request.id(), true), isSufficient, onFailure, onTransfer);
            }
        });
    }

    private void runIfPayee(
            Principal principal, Response.Transfer transfer, Consumer<Response> onFailure, Runnable action) {
        DecisionListener listener = allowed -> {
            if (allowed) {
                action.run();
            } else {
                onFailure.accept(principal.canAccess(transfer.payerParticipantId()) ? NOT_PAYEE : TRANSFER_NOT_FOUND);
            }
        };
        checkPayee(principal, transfer, listener, onFailure);
    }

    private void checkPayee(
            Principal principal,
            Response.Transfer transfer,
            DecisionListener listener,
            Consumer<? super Response.Problem> onFailure) {
        if (principal.isOperator() || transfer.payeeParticipantId() != AccountOwners.NO_PARTICIPANT) {
            listener.onDecision(principal.canAccess(transfer.payeeParticipantId()));
        } else if (transfer.payee() == 0 || transfer.reason() == Reason.PAYEE_NOT_FOUND) {
            // Creating the missing account afterwards must not reveal the transfer.
            listener.onDecision(false);
        } else {
            accountOwners.findParticipant(
                    transfer.payee(),
                    participantId -> listener.onDecision(principal.canAccess(participantId)),
                    onFailure);
        }
    }

    static boolean isNotFound(Response response) {
        return response instanceof Response.Problem problem && problem.code() == ErrorCode.TRANSFER_NOT_FOUND;
    }
}
