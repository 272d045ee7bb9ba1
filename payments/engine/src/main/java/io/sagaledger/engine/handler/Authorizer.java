package io.sagaledger.engine.handler;

import io.sagaledger.engine.state.MachineState;
import io.sagaledger.ledger.Account;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.operation.settings.PutAvailability;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.Principal;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Enforces an operation's {@link Authorization} against the shard's own settings and accounts. */
final class Authorizer {
    private final MachineState state;

    Authorizer(MachineState state) {
        this.state = state;
    }

    /** Returns why {@code request} is refused, or null. After null, the account of a request for its owner or the operator exists. */
    Response.@Nullable Problem checkAccess(Principal principal, Request request) {
        Response.Problem problem = state.settings.checkToken(principal, request);
        if (problem != null) {
            return problem;
        }
        Authorization authorization = request.getSpec().authorization();
        if (authorization == Authorization.OPERATOR && !principal.isOperator()) {
            return Problems.createOperatorRequired("operation=" + request.getSpec());
        }
        if (request instanceof PutAvailability change) {
            return checkParticipant(state.settings.getSettings(), principal, change.name());
        }
        return authorization != Authorization.ANY_CALLER && request instanceof Request.ForAccount forAccount
                ? checkAccountOwner(principal, forAccount)
                : null;
    }

    private Response.@Nullable Problem checkAccountOwner(Principal principal, Request.ForAccount request) {
        Account account = state.ledger.findAccount(request.account());
        if (account == null) {
            return new Response.Problem(ErrorCode.ACCOUNT_NOT_FOUND, describeAccount(request) + " does not exist");
        }
        if (!principal.canAccess(account.getParticipantId())) {
            return new Response.Problem(
                    ErrorCode.FORBIDDEN, describeAccount(request) + " belongs to another participant");
        }
        return null;
    }

    private static String describeAccount(Request.ForAccount request) {
        return (request.getAccountField() == Field.PAYER ? "account payer=" : "account id=") + request.account();
    }

    /** Runs {@code read} for the participant {@code name}, by default the caller. For the operator, the default is null, which means all. */
    static ApplyResult readForParticipant(
            Settings settings,
            Principal principal,
            @Nullable String name,
            Function<Settings.@Nullable Participant, Response> read) {
        if (name == null) {
            return new ApplyResult.Ready(read.apply(
                    principal.isOperator()
                            ? null
                            : Objects.requireNonNull(settings.participantsById().get(principal.participantId()))));
        }
        Response.Problem problem = checkParticipant(settings, principal, name);
        return new ApplyResult.Ready(problem == null ? read.apply(settings.getParticipant(name)) : problem);
    }

    /** Returns why {@code principal} may not act for the participant {@code name}, or null. */
    static Response.@Nullable Problem checkParticipant(Settings settings, Principal principal, String name) {
        Settings.Participant participant = settings.participants().get(name);
        if (participant != null && principal.canAccess(participant.id())) {
            return null;
        }
        return principal.isOperator()
                ? Problems.createParticipantNotFound(name)
                : Problems.createOperatorRequired("participant=" + name);
    }
}
