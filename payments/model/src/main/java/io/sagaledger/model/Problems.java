package io.sagaledger.model;

import io.sagaledger.model.api.Field;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.Refusal;
import java.time.Instant;

/** Creates the refusals that several operations share. */
public final class Problems {
    /** Equal for a transfer that does not exist and for one that the caller may not see. */
    public static final Response.Problem TRANSFER_NOT_FOUND =
            new Response.Problem(ErrorCode.TRANSFER_NOT_FOUND, "no transfer with this id is visible to the caller");

    public static final Response.Problem NOT_PAYEE = new Response.Problem(
            ErrorCode.FORBIDDEN, "only the payee's participant may accept, reject or refund a transfer", null, true);

    public static final Response.Problem NOT_PAYER =
            new Response.Problem(ErrorCode.FORBIDDEN, "only the payer's participant may recall a transfer");

    public static final Response.Problem SHARD_OVERLOADED =
            new Response.Problem(ErrorCode.OVERLOADED, Refusal.SHARD_OVERLOADED.detail());

    /** The payer's shard rejects an attestation with this. A client gets it only if no later resolution helps. */
    public static final Response.Problem STALE_ALIAS = new Response.Problem(
            ErrorCode.NO_QUORUM, "The alias is being changed, or its shard is recovering. The request had no effect.");

    public static final Response.Problem QUEUE_FULL =
            new Response.Problem(ErrorCode.OVERLOADED, Refusal.QUEUE_FULL.detail());

    private Problems() {}

    public static boolean isTransferNotFound(Response response) {
        return response instanceof Response.Problem problem && problem.code() == ErrorCode.TRANSFER_NOT_FOUND;
    }

    /** Returns whether the request that got {@code problem}, or an earlier attempt of it, may have moved money. Only other problems reject a message. */
    public static boolean mayHaveMovedMoney(Response.Problem problem) {
        return problem.awaitsRepair()
                || switch (problem.code()) {
                    case UNAUTHORIZED,
                            OUTCOME_UNKNOWN,
                            OVERLOADED,
                            NO_QUORUM,
                            ARCHIVE_UNAVAILABLE,
                            QUOTA_EXCEEDED,
                            CAPACITY_EXCEEDED -> true;
                    default -> false;
                };
    }

    public static boolean isOverloaded(View view) {
        return view instanceof Response.Problem problem && problem.code() == ErrorCode.OVERLOADED;
    }

    public static Response.Problem createParticipantNotFound(String name) {
        return new Response.Problem(ErrorCode.PARTICIPANT_NOT_FOUND, "participant=" + name + " does not exist");
    }

    public static Response.Problem createUnknownCurrency(String currency) {
        return Response.Problem.ofInvalidField(
                Field.CURRENCY.getName(),
                "currency=%s is neither an ISO 4217 code nor registered by the operator; see GET /v1/currencies"
                        .formatted(currency));
    }

    public static Response.Problem createTokenRevoked(Principal principal) {
        return new Response.Problem(
                ErrorCode.UNAUTHORIZED, "token id=" + principal.tokenId() + " is revoked or unknown");
    }

    public static Response.Problem createOperatorRequired(String operation) {
        return new Response.Problem(ErrorCode.FORBIDDEN, operation + " requires the operator token");
    }

    public static Response.Problem createDeadlinePassed(long deadlineMillis) {
        return new Response.Problem(
                ErrorCode.DEADLINE_PASSED,
                "deadline=%s has passed, so this attempt had no effect"
                        .formatted(Instant.ofEpochMilli(deadlineMillis)));
    }

    public static Response.Problem createInvalidCursor(long offset) {
        return Response.Problem.ofInvalidField(
                "cursor", "cursor with offset=" + offset + " was not issued for this list");
    }

    public static Response.Problem createCursorExpired(long offset) {
        return new Response.Problem(
                ErrorCode.CURSOR_EXPIRED, "cursor with offset=" + offset + " precedes the retained history");
    }
}
