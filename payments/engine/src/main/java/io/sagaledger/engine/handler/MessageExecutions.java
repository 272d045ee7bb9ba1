package io.sagaledger.engine.handler;

import io.sagaledger.engine.reconciliation.LostDebits;
import io.sagaledger.engine.saga.Saga;
import io.sagaledger.engine.saga.StepKind;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.CreateRefund;
import io.sagaledger.model.operation.transfer.ExecuteMessage;
import io.sagaledger.model.operation.transfer.ReturnRequest;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.HistoryReader;
import io.sagaledger.replica.machine.KeyUsage;
import io.sagaledger.replica.machine.Principal;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Applies an {@link ExecuteMessage}. The owner's key check admits it only while its message has no outcome on this shard. */
final class MessageExecutions implements KeyScope {
    private static final Response.Problem OUTDATED_RETURN = new Response.Problem(
            ErrorCode.NO_QUORUM, "The upgrade was finalized during this pacs.004. The request had no effect.");

    private final MachineState state;
    private final OperationHandlers handlers;
    private final MessageOutcomes outcomes;
    private final KeyLookup keys;
    private final RecallLookup recalls;

    MessageExecutions(
            MachineState state,
            OperationHandlers handlers,
            MessageOutcomes outcomes,
            KeyLookup keys,
            RecallLookup recalls) {
        this.state = state;
        this.handlers = handlers;
        this.outcomes = outcomes;
        this.keys = keys;
        this.recalls = recalls;
    }

    /** Refuses the write of a pacs.004 that began at level 5, because it has not checked the outcomes that its copies have stored since. */
    Response.@Nullable Problem checkUnwrappedWrite(Request write) {
        boolean isReturn = (write instanceof AcceptHold accept && accept.returnKey() != null)
                || (write instanceof CreateRefund refund && refund.attributes().getReturnKey() != null);
        return isReturn && state.context.getRules().storesReturnOutcomes() ? OUTDATED_RETURN : null;
    }

    ApplyResult executeMessage(Caller caller, ExecuteMessage request) {
        Request write = request.write();
        if (write == null) {
            Response.Problem problem = state.capacity.checkHistory(
                    caller.principal(), request.scope().message().participantId());
            return new ApplyResult.Ready(problem != null ? problem : storeOutcome(request, null));
        }
        TransferId transferId = write instanceof AcceptHold accept
                ? findAcceptableId(accept)
                : new TransferId(state.context.getShard(), state.sagas.getLastSequence() + 1, hashKey(request));
        // Every replica needs the result, to know whether the write took effect.
        ApplyResult result = handlers.dispatchRequest(new Caller(caller.principal(), true), write);
        if (transferId != null
                && !(result instanceof ApplyResult.Ready(Response.Problem _)
                        || result instanceof ApplyResult.Resubmit)) {
            storeOutcome(request, transferId);
        }
        return result;
    }

    /** Returns null if the recall's result cannot be that of {@code accept}: it is decided or overdue, or an earlier accept has lost its debit. */
    private @Nullable TransferId findAcceptableId(AcceptHold accept) {
        Saga recall = state.sagas.findById(accept.id());
        return recall != null
                        && recall.isWaitingFor(StepKind.AWAIT_DECISION)
                        && state.context.getTimeMillis() < recall.getDeadlineMillis()
                        && LostDebits.findOpenLoss(recall, state) == null
                ? accept.id()
                : null;
    }

    private Response.MessageOutcome storeOutcome(ExecuteMessage request, @Nullable TransferId transferId) {
        var outcome = new Response.MessageOutcome(
                request.rejection(), transferId, 0, request.scope().creationMillis());
        outcomes.appendOutcome(request.scope().message(), outcome);
        return outcome;
    }

    /** Returns the key hash of the refund or the recall, also for an accept or a rejection. */
    @Override
    public long hashKey(Request write) {
        TransferId recalledId = ((ExecuteMessage) write).scope().recalledId();
        return recalledId == null ? keys.hashKey(write) : recalls.hashOriginal(recalledId);
    }

    @Override
    public KeyUsage checkKey(long keyHash, Request write, LongPredicate mightContain) {
        var request = (ExecuteMessage) write;
        KeyUsage transferKey = request.write() instanceof ReturnRequest keyed
                ? handlers.getKeyScope(keyed).checkKey(keyHash, keyed, mightContain)
                : KeyUsage.Known.UNUSED;
        Function<HistoryReader, Response.@Nullable MessageOutcome> lookup =
                outcomes.prepareLookup(request.scope().message());
        KeyUsage outcomeKey = mightContain.test(outcomes.hashKey(request.scope().message()))
                ? new KeyUsage.Unknown(reader -> lookup.apply(reader) != null)
                : KeyUsage.Known.UNUSED;
        List<KeyUsage> usages = List.of(transferKey, outcomeKey, checkAcceptKey(request, mightContain));
        if (usages.contains(KeyUsage.Known.USED)) {
            return KeyUsage.Known.USED;
        }
        return usages.stream().allMatch(KeyUsage.Known.UNUSED::equals)
                ? KeyUsage.Known.UNUSED
                : new KeyUsage.Unknown(reader -> usages.stream().anyMatch(usage -> isUsed(usage, reader)));
    }

    /** A repetition that names its payment differently has another outcome, but the same key. It may have accepted a recall since the gateway's reads. */
    private KeyUsage checkAcceptKey(ExecuteMessage request, LongPredicate mightContain) {
        return request.write() instanceof CreateRefund refund
                ? recalls.checkAcceptKey(refund, mightContain)
                : KeyUsage.Known.UNUSED;
    }

    private static boolean isUsed(KeyUsage usage, HistoryReader reader) {
        return usage instanceof KeyUsage.Unknown unknown ? unknown.isUsed().test(reader) : usage == KeyUsage.Known.USED;
    }

    @Override
    public Request unwrapRequest(Request write) {
        return ((ExecuteMessage) write).unwrapWrite();
    }

    @Override
    public ApplyResult resolveRetry(Principal principal, Request write) {
        var request = (ExecuteMessage) write;
        ApplyResult keyResult = request.write() instanceof ReturnRequest keyed
                ? handlers.resolveRetry(principal, keyed)
                : new ApplyResult.Deferred(_ -> new ApplyResult.Resubmit(false));
        if (!(keyResult instanceof ApplyResult.Deferred keyLookup)) {
            return keyResult;
        }
        Function<HistoryReader, Response.@Nullable MessageOutcome> lookup =
                outcomes.prepareLookup(request.scope().message());
        KeyUsage acceptKey = checkAcceptKey(request, _ -> true);
        return new ApplyResult.Deferred(reader -> {
            Response.MessageOutcome outcome = lookup.apply(reader);
            if (outcome != null) {
                return new ApplyResult.Ready(outcome);
            }
            // The gateway then repeats its reads, which find the recall.
            return isUsed(acceptKey, reader)
                    ? new ApplyResult.Ready(SagaStarter.OUTDATED_REFUND_TOTAL)
                    : keyLookup.task().apply(reader);
        });
    }
}
