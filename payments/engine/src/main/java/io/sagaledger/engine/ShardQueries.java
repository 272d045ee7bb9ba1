package io.sagaledger.engine;

import io.sagaledger.ledger.DeepAudit;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferKind;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;

/** Answers authorized reads, retries and audits. It changes no replicated state. */
final class ShardQueries {
    private final MachineState state;
    private final HistoryAppender appender;
    private final int shard;

    ShardQueries(MachineState state, HistoryAppender appender) {
        this.state = state;
        this.appender = appender;
        shard = state.context.getShard();
    }

    Answer executeRead(Request.Read read) {
        return switch (read) {
            case Request.GetAccount request ->
                new Answer.Ready(state.ledger.getAccount(request.account()).toResponse());
            case Request.ListEntries request -> listEntries(request);
            case Request.GetTransfer request -> getTransfer(request.id());
            case Request.FindTransfer request -> findByKey(request.account(), request.key(), Saga::toResponse);
            case Request.ListEvents request -> listEvents(request);
            case Request.FindRefundPayer request -> new Answer.Ready(findRefundPayer(request.original()));
            case Request.GetSettings _ -> new Answer.Ready(new Response.CurrentSettings(state.settings.getSettings()));
        };
    }

    Answer resolveRetry(Request.KeyedWrite write) {
        return findByKey(
                write.account(),
                write.key(),
                original -> isSameRequest(write, original)
                        ? original.toResponse()
                        : new Response.Problem(
                                ErrorCode.IDEMPOTENCY_KEY_REUSED,
                                "key=%s of account id=%d was used with a different operation or body, by transfer id=%s"
                                        .formatted(write.key(), write.account(), original.id.toApiString())));
    }

    Answer captureAudit(boolean deep) {
        long inFlightCount = state.sagas.getInFlightCount();
        if (!deep) {
            return new Answer.Ready(new Response.Audit(state.ledger.getAuditTotals(), inFlightCount));
        }
        DeepAudit audit = state.ledger.captureDeepAudit();
        Runnable addHolds = state.sagas.captureHolds(audit);
        return new Answer.Deferred(_ -> {
            addHolds.run();
            return new Response.Audit(audit.computeTotals(), inFlightCount);
        });
    }

    private Response findRefundPayer(TransferId original) {
        long payer = state.refunds.findPayer(original);
        return payer == 0
                ? Problems.createTransferNotFound(original)
                : state.ledger.getAccount(payer).toResponse();
    }

    private Answer listEntries(Request.ListEntries request) {
        EntryQuery query = new EntryQuery(
                shard, request, state.ledger.getAccount(request.account()).getLastEntryOffset());
        return new Answer.Deferred(query::readPage);
    }

    private Answer listEvents(Request.ListEvents request) {
        long endOffset = appender.getNextOffset();
        if (request.offset() == Request.ListEvents.END_OF_HISTORY || request.offset() >= endOffset) {
            // A cursor from a replica that is further ahead must not move backwards.
            return new Answer.Ready(new Response.EventPage(List.of(), Math.max(request.offset(), endOffset)));
        }
        if (request.offset() < 0) {
            return new Answer.Ready(Problems.createInvalidCursor(request.offset()));
        }
        return new Answer.Deferred(
                history -> TransferRecords.listEvents(history, shard, request.offset(), request.limit()));
    }

    private Answer getTransfer(TransferId id) {
        Saga inFlight = state.sagas.findById(id);
        if (inFlight != null) {
            return new Answer.Ready(inFlight.toResponse());
        }
        return new Answer.Deferred(history -> {
            Saga finished = TransferRecords.findById(history, shard, id);
            return finished == null ? Problems.createTransferNotFound(id) : finished.toResponse();
        });
    }

    private Answer findByKey(long account, String key, Function<Saga, Response> responder) {
        long keyHash = state.context.hashKey(account, key);
        Predicate<Saga> hasKey = saga -> saga.hasKey(account, key);
        Saga inFlight = state.sagas.findByKey(keyHash, account, key);
        Saga inMemory = inFlight != null ? inFlight : appender.findRecentSaga(keyHash, hasKey);
        if (inMemory != null) {
            return new Answer.Ready(responder.apply(inMemory));
        }
        return new Answer.Deferred(history -> {
            Saga finished = TransferRecords.findSaga(history, shard, keyHash, hasKey);
            return finished == null ? Problems.createKeyNotFound(account, key) : responder.apply(finished);
        });
    }

    private static boolean isSameRequest(Request.KeyedWrite write, Saga original) {
        SagaDetails details = SagaDetails.decode(original.details);
        return switch (write) {
            case Request.Deposit deposit ->
                original.kind == TransferKind.DEPOSIT && deposit.amount() == original.amount;
            case Request.Withdraw withdrawal ->
                original.kind == TransferKind.WITHDRAWAL && withdrawal.amount() == original.amount;
            case Request.CreateRefund refund ->
                refund.original().equals(details.refundOf()) && refund.amount() == original.amount;
            case Request.CreateTransfer transfer ->
                original.kind == (transfer.hold() ? TransferKind.HOLD : TransferKind.TRANSFER)
                        && transfer.payee() == original.payee
                        && transfer.amount() == original.amount
                        && transfer.timeoutMillis()
                                == original.deadlineMillis
                                        - original.getFirstStep().timeMillis()
                        && Objects.equals(transfer.reference(), details.reference());
        };
    }
}
