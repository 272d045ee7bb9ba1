package io.sagaledger.engine;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;

/** Creates the refusals that several operations share. */
final class Problems {
    static final Response.Problem CANCEL_BACKLOG = new Response.Problem(
            ErrorCode.OVERLOADED,
            "The participant's approval endpoint has %d or more undelivered cancel notices. The request had no effect."
                    .formatted(CancelNotices.MAX_COUNT_PER_PARTICIPANT));

    private Problems() {}

    static Response.Problem createTransferNotFound(TransferId id) {
        return new Response.Problem(
                ErrorCode.TRANSFER_NOT_FOUND,
                "transfer id=" + id.toApiString() + " does not exist or is no longer retained");
    }

    static Response.Problem createKeyNotFound(long account, String key) {
        return new Response.Problem(
                ErrorCode.TRANSFER_NOT_FOUND, "account id=" + account + " has no transfer with key=" + key);
    }

    static Response.Problem createParticipantNotFound(String name) {
        return new Response.Problem(ErrorCode.PARTICIPANT_NOT_FOUND, "participant=" + name + " does not exist");
    }

    static Response.Problem createOperatorRequired(String operation) {
        return new Response.Problem(ErrorCode.FORBIDDEN, operation + " requires the operator token");
    }

    static Response.Problem createInvalidCursor(long offset) {
        return Response.Problem.ofInvalidField(
                "cursor", "cursor with offset=" + offset + " was not issued for this list");
    }

    static Response.Problem createCursorExpired(long offset) {
        return new Response.Problem(
                ErrorCode.CURSOR_EXPIRED, "cursor with offset=" + offset + " precedes the retained history");
    }
}
