package io.sagaledger.model.operation.transaction;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.IsoData;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.TransferView;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.GetTransfer;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Gives all copies of a request with a transaction id one outcome, if the request does not end with a transfer that holds the id. It first stores
 * the outcome, after which no copy can claim the id. It then looks for a copy that has done so before, whose transfer takes precedence.
 *
 * @param submitter executes a request as the caller
 * @param participantId that of the payer
 */
public record TransferOutcomes(
        BiConsumer<Request, Consumer<Response>> submitter, int participantId, CreateTransfer request) {
    private static final Response.Problem UNDECIDED = new Response.Problem(
            ErrorCode.OUTCOME_UNKNOWN,
            "The outcome of the request with this transaction_id could not be stored or read. Retry the request.");

    /** Passes the outcome of all copies to {@code callback}, which is {@code rejection} unless another was first. */
    public void rejectRequest(Response.Problem rejection, Consumer<Response> callback) {
        storeOutcome(
                request.toMessageKey(participantId),
                Response.MessageOutcome.ofRejection(rejection),
                rejection,
                callback);
    }

    /** Like {@link #rejectRequest}, for a message whose creation time is too far ahead. Its timed key lasts until its validity ends. */
    public void rejectEarlyRequest(Response.Problem rejection, Consumer<Response> callback) {
        long creationMillis = Objects.requireNonNull(request.attributes().iso()).creationMillis();
        storeOutcome(
                createTimedKey(),
                new Response.MessageOutcome(rejection, null, 0, creationMillis),
                rejection,
                result -> {
                    if (result instanceof Response.Problem problem && !Problems.mayHaveMovedMoney(problem)) {
                        rejectRequest(problem, callback);
                    } else {
                        callback.accept(result);
                    }
                });
    }

    /** Like {@link #rejectRequest}, for a transfer that has ended without the claim of its id. */
    public void storeDuplicate(Response.Transfer duplicate, Consumer<Response> callback) {
        Runnable store = () -> storeOutcome(
                request.toMessageKey(participantId),
                Response.MessageOutcome.ofTransfer(duplicate.id()),
                duplicate,
                callback);
        if (request.attributes().iso() == null) {
            store.run();
        } else {
            findStoredOutcome(createTimedKey(), true, callback, store);
        }
    }

    private MessageKey createTimedKey() {
        return request.toMessageKey(participantId)
                .toTimedKey(Objects.requireNonNull(request.attributes().iso()).creationMillis());
    }

    /** Like {@link #rejectRequest}, for a message that has expired. Its original can be older than its claim. */
    public void rejectExpiredRequest(Response.Problem rejection, Consumer<Response> callback) {
        createLookup(true).findTransfer(request::isRetryOf, original -> {
            if (Problems.isTransferNotFound(original)) {
                rejectRequest(rejection, callback);
            } else {
                answerWithOriginal(original, callback);
            }
        });
    }

    private void storeOutcome(
            MessageKey key, Response.MessageOutcome outcome, Response result, Consumer<Response> callback) {
        IsoData iso = request.attributes().iso();
        // Level 5 stores no outcome.
        if (iso != null && iso.detailsHash() == IsoData.NO_DETAILS_HASH) {
            findOriginal(callback, () -> callback.accept(result));
            return;
        }
        submitter.accept(new StoreMessageOutcome(key, outcome, true), response -> {
            if (response instanceof Response.MessageOutcome stored && !stored.equals(outcome)) {
                answerWithOutcome(stored, callback);
            } else if (response instanceof Response.Problem problem && iso != null) {
                findOriginal(
                        callback, () -> callback.accept(Problems.mayHaveMovedMoney(problem) ? problem : UNDECIDED));
            } else if (response.isProblem() && !isUnsupported(response)) {
                // The duplicate is stored, so the problem must not say that the request had no effect.
                findOriginal(callback, () -> callback.accept(UNDECIDED));
            } else {
                findOriginal(callback, () -> storeStatus(outcome, callback, () -> callback.accept(result)));
            }
        });
    }

    /** Runs {@code action} once a pacs.028 would get {@code outcome} instead of the status of the id's holder. */
    private void storeStatus(Response.MessageOutcome outcome, Consumer<Response> callback, Runnable action) {
        IsoData iso = request.attributes().iso();
        if (iso == null || iso.messageId() == null) {
            action.run();
            return;
        }
        var records = new StatusRecords(participantId, StatusRecords.CREDIT_TRANSFER, iso.messageId());
        submitter.accept(records.createWrite(request.packedKey().normalize().toString(), outcome), response -> {
            if (response.isProblem()) {
                callback.accept(UNDECIDED);
            } else {
                action.run();
            }
        });
    }

    /** Answers a request that has the {@code stored} outcome. */
    public void answerWithOutcome(Response.MessageOutcome stored, Consumer<Response> callback) {
        findOriginal(callback, () -> storeStatus(stored, callback, () -> readOutcome(stored, callback)));
    }

    /** Answers with the stored outcome of a request that is no retry of the id's holder, or runs {@code alternative} if there is none. */
    public void findStoredOutcome(boolean confirmed, Consumer<Response> callback, Runnable alternative) {
        findStoredOutcome(request.toMessageKey(participantId), confirmed, callback, alternative);
    }

    private void findStoredOutcome(
            MessageKey key, boolean confirmed, Consumer<Response> callback, Runnable alternative) {
        submitter.accept(new GetMessageOutcome(key, confirmed), response -> {
            if (response instanceof Response.MessageOutcome stored) {
                answerWithOutcome(stored, callback);
            } else if (!confirmed || Problems.isTransferNotFound(response) || isUnsupported(response)) {
                alternative.run();
            } else {
                callback.accept(UNDECIDED);
            }
        });
    }

    private void readOutcome(Response.MessageOutcome stored, Consumer<Response> callback) {
        TransferId id = stored.transferId();
        if (id == null) {
            callback.accept(Objects.requireNonNull(stored.rejection()));
            return;
        }
        submitter.accept(new GetTransfer(id, true), response -> {
            if (response instanceof Response.Transfer duplicate) {
                callback.accept(request.isRetryOf(duplicate) ? duplicate : createDuplicateProblem(id));
            } else if (Problems.isTransferNotFound(response)) {
                // Retention or a forced recovery has removed the duplicate, and its outcome still blocks the request.
                callback.accept(createDuplicateProblem(id));
            } else {
                callback.accept(UNDECIDED);
            }
        });
    }

    private static Response.Problem createDuplicateProblem(TransferId id) {
        return new Response.Problem(
                ErrorCode.IDEMPOTENCY_KEY_REUSED,
                "this transaction_id was used with these parties and this amount by the declined transfer id="
                        + id.toApiString());
    }

    /** Runs {@code alternative} if no copy of the request holds the id, or can still get the claim that it has. */
    private void findOriginal(Consumer<Response> callback, Runnable alternative) {
        createLookup(true).findCurrentHolder(true, (_, holder) -> {
            if (holder instanceof Response.Transfer transfer
                    ? !request.isRetryOf(transfer)
                    : Problems.isTransferNotFound(holder)) {
                alternative.run();
            } else {
                answerWithOriginal(holder, callback);
            }
        });
    }

    public TransactionLookup createLookup(boolean confirmed) {
        return new TransactionLookup(
                submitter, participantId, null, request.packedKey().normalize(), confirmed);
    }

    /** Answers with the request's transfer once it has the state and the notice that the request asks for. */
    public void answerWithOriginal(Response original, Consumer<Response> callback) {
        if (!(original instanceof Response.Transfer transfer)) {
            callback.accept(
                    original instanceof Response.Problem problem && problem.awaitsRepair() ? problem : UNDECIDED);
        } else if (transfer.attributes().isUnclaimed() && notifiesPayer(request.attributes())) {
            // No notice follows if it ends unclaimed.
            awaitState(transfer, TransferState.TERMINAL_MASK, callback);
        } else if (lacksNotice(transfer)) {
            submitter.accept(new RequestOutcomeNotice(transfer.id()), response -> {
                if (isUnsupported(response)) {
                    awaitState(transfer, TransferState.TERMINAL_MASK, callback);
                } else {
                    callback.accept(response.isProblem() ? UNDECIDED : response);
                }
            });
        } else {
            awaitState(transfer, request.getAnsweredStateMask() & ~TransferState.CLAIM_OVERDUE_BIT, callback);
        }
    }

    /** Returns whether only a later copy than the one that started {@code transfer} has asked for a notice of its outcome. */
    public boolean lacksNotice(TransferView transfer) {
        return !transfer.state().isTerminal()
                && notifiesPayer(request.attributes())
                && !notifiesPayer(transfer.attributes());
    }

    private static boolean notifiesPayer(TransferAttributes attributes) {
        IsoData iso = attributes.iso();
        return iso != null && iso.notifiesPayer();
    }

    private void awaitState(Response.Transfer transfer, int stateMask, Consumer<Response> callback) {
        if (transfer.state().isIn(stateMask)) {
            callback.accept(transfer);
            return;
        }
        submitter.accept(
                new ResolveClaim(transfer.id(), ResolveClaim.Outcome.UNCHANGED, stateMask),
                response -> callback.accept(response.isProblem() ? UNDECIDED : response));
    }

    /** Returns whether a shard has refused an operation of level 6 at level 5. */
    private static boolean isUnsupported(Response response) {
        return response instanceof Response.Problem problem && problem.code() == ErrorCode.CONFLICT;
    }
}
