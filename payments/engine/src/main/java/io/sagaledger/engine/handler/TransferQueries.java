package io.sagaledger.engine.handler;

import io.sagaledger.engine.history.EventQuery;
import io.sagaledger.engine.history.HistoryAppender;
import io.sagaledger.engine.history.RecentEventIndex;
import io.sagaledger.engine.history.TransferRecord;
import io.sagaledger.engine.history.TransferRecords;
import io.sagaledger.engine.reconciliation.RefundOriginals;
import io.sagaledger.engine.saga.PartyFilter;
import io.sagaledger.engine.saga.Saga;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.ledger.table.SlotTable;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.IdempotencyKeys;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.api.ShardListCall;
import io.sagaledger.model.operation.transfer.FindTransfer;
import io.sagaledger.model.operation.transfer.GetRefundOriginal;
import io.sagaledger.model.operation.transfer.GetTransfer;
import io.sagaledger.model.operation.transfer.ListEvents;
import io.sagaledger.model.operation.transfer.ListHolds;
import io.sagaledger.model.operation.transfer.ListRecalls;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.Principal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Reads the transfers that a caller may see. It changes no replicated state. */
final class TransferQueries {
    /** Takes a worker about 0.1 ms. The gateway continues a longer scan with further reads. */
    private static final int MAX_HOLD_SCAN_COST = 1 << 17;

    private final MachineState state;
    private final HistoryAppender history;
    private final KeyLookup keys;
    private final RecentEventIndex recentEvents = new RecentEventIndex();

    TransferQueries(MachineState state, HistoryAppender history, KeyLookup keys) {
        this.state = state;
        this.history = history;
        this.keys = keys;
    }

    ApplyResult getTransfer(Caller caller, GetTransfer request) {
        ApplyResult result = readById(caller, request);
        return request.detectsRefunds() ? RefundOriginals.detectRefunds(result, state, request.id()::keyHash) : result;
    }

    private ApplyResult readById(Caller caller, GetTransfer request) {
        Principal principal = caller.principal();
        Saga saga = state.sagas.findById(request.id());
        if (saga == null) {
            TransferRecord recent = history.findRecentTransfer(
                    request.id().keyHash(), transfer -> transfer.getId().equals(request.id()));
            return recent != null
                    ? showAsRowIfVisible(recent, principal)
                    : new ApplyResult.Deferred(
                            reader -> showIfVisible(TransferRecords.findById(reader, request.id()), principal));
        }
        if (saga.isResolvingPayee() && !saga.isVisibleTo(principal)) {
            // The caller may have seen the credit already. The reply of the payee's shard tells whether it is the
            // payee's participant.
            return new ApplyResult.Pending(
                    saga.getSequence(), changed -> showChange((Response.Transfer) changed, principal));
        }
        return showAsRowIfVisible(saga, principal);
    }

    /** Returns null while the transfer still waits for the claim of its transaction id. */
    private static @Nullable Response showChange(Response.Transfer changed, Principal principal) {
        if (changed.attributes().isUnclaimed() && !changed.state().isTerminal()) {
            return null;
        }
        return changed.isVisibleTo(principal) ? changed : Problems.TRANSFER_NOT_FOUND;
    }

    ApplyResult getRefundOriginal(Caller caller, GetRefundOriginal request) {
        return new ApplyResult.GenerationRead(generations -> RefundOriginals.readOriginal(
                request.id(), state, generations, id -> getTransfer(caller, new GetTransfer(id, request.confirmed()))));
    }

    private ApplyResult showAsRowIfVisible(TransferRecord transfer, Principal principal) {
        return transfer.isVisibleTo(principal)
                ? TransferResults.showAsRow(state.context, transfer)
                : new ApplyResult.Ready(Problems.TRANSFER_NOT_FOUND);
    }

    static ApplyResult showIfVisible(@Nullable TransferRecord transfer, Principal principal) {
        return new ApplyResult.Ready(
                transfer != null && transfer.isVisibleTo(principal)
                        ? transfer.toResponse()
                        : Problems.TRANSFER_NOT_FOUND);
    }

    ApplyResult findTransfer(Caller caller, FindTransfer request) {
        ApplyResult result = readByKey(request);
        return request.detectsRefunds()
                ? RefundOriginals.detectRefunds(result, state, () -> keys.hashKey(request))
                : result;
    }

    private ApplyResult readByKey(FindTransfer request) {
        return keys.findTransfer(
                request,
                transfer -> TransferResults.showAsRow(state.context, transfer),
                transfer -> new ApplyResult.Ready(
                        transfer != null
                                ? transfer.toResponse()
                                : new Response.Problem(
                                        ErrorCode.TRANSFER_NOT_FOUND,
                                        "account id=%d has no transfer with key=%s"
                                                .formatted(
                                                        request.account(),
                                                        IdempotencyKeys.parseSpelling(request.key())))));
    }

    ApplyResult listEvents(Caller caller, ListEvents request) {
        return EventQuery.readPage(
                request,
                caller.principal(),
                getPublishedOffset(request),
                new EventQuery.Source(recentEvents, state.context.getTimeMillis(), state.sagas::findById));
    }

    /** A page ends before the first settlement for which it would have to wait. A query for a position reveals no event, and sees the whole history. */
    private long getPublishedOffset(ListEvents request) {
        return request.limit() == 0 || request.offset() == ListEvents.END_OF_HISTORY
                ? history.getNextOffset()
                : Math.min(history.getNextOffset(), state.context.getDisclosedOffset());
    }

    ApplyResult listHolds(Caller caller, ListHolds request) {
        return listOpenSagas(caller, request, state.sagas::scanHolds);
    }

    ApplyResult listRecalls(Caller caller, ListRecalls request) {
        return listOpenSagas(caller, request.query(), state.sagas::scanRecalls);
    }

    @FunctionalInterface
    private interface SagaScanner {
        int scanSlots(int firstSlot, PartyFilter filter, long maxCost, IntPredicate visitor);
    }

    private ApplyResult listOpenSagas(Caller caller, ListHolds request, SagaScanner scanner) {
        Settings settings = state.settings.getSettings();
        String name = request.participant();
        Response.Problem problem =
                name == null ? null : Authorizer.checkParticipant(settings, caller.principal(), name);
        if (problem != null) {
            return new ApplyResult.Ready(problem);
        }
        int participantId = name == null
                ? caller.principal().participantId()
                : settings.getParticipant(name).id();
        var filter = new PartyFilter(request.account(), participantId, true);
        List<Response.Transfer> holds = new ArrayList<>();
        int[] remainingWeight = {request.limit()};
        int slot = scanner.scanSlots(request.firstSlot(), filter, MAX_HOLD_SCAN_COST, match -> {
            if (remainingWeight[0] <= 0) {
                return false;
            }
            holds.add(state.sagas.loadSaga(match).toResponse());
            remainingWeight[0] -= ListHolds.getWeight(holds.getLast());
            return true;
        });
        return new ApplyResult.Ready(new Response.HoldPage(
                holds, slot == SlotTable.NO_SLOT ? 0 : ShardListCall.encodeCursor(request.shard(), slot)));
    }
}
