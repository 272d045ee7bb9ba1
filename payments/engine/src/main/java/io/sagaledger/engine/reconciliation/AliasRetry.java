package io.sagaledger.engine.reconciliation;

import io.sagaledger.engine.state.MachineState;
import io.sagaledger.model.Losses;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.transfer.CreateTransfer;

/** What a new payment with an alias is, if it has the key and the amount of a missing debit. A loss stores no alias. */
public enum AliasRetry {
    RETRY,
    NEW_PAYMENT,
    AMBIGUOUS;

    public static AliasRetry classifyRequest(
            CreateTransfer request, Response.AliasAttestation payee, Losses.Transfer credit, MachineState state) {
        if (!credit.hasPayee()) {
            return NEW_PAYMENT;
        }
        if (credit.payee() == request.payee()) {
            return RETRY;
        }
        if (request.attributes().aliases().payee() == null) {
            return NEW_PAYMENT;
        }
        // No other payment may use the key before it expires.
        if (!state.context.getRules().expiresAliasRetries() || credit.timeMillis() >= state.getKeyCutoffMillis()) {
            return RETRY;
        }
        if (request.deadlineMillis() != CreateTransfer.NO_DEADLINE) {
            return request.deadlineMillis() <= state.context.getTimeMillis() ? RETRY : NEW_PAYMENT;
        }
        // A participant can move an alias only among its own accounts.
        return payee.isPresent() && !payee.recentlyMoved() && payee.participantId() != credit.payeeParticipantId()
                ? NEW_PAYMENT
                : AMBIGUOUS;
    }

    public static Response.Problem createAmbiguityProblem(Losses.Transfer credit) {
        return Response.Problem.ofMissingDebit(
                "transfer id=%s with this key and amount has paid payee=%d and lost its debit, and payee_alias does not name that account. Send payee instead of payee_alias. The request had no effect."
                        .formatted(credit.id().toApiString(), credit.payee()));
    }
}
