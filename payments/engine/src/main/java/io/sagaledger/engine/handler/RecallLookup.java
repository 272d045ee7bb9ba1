package io.sagaledger.engine.handler;

import io.sagaledger.engine.history.CreditWindow;
import io.sagaledger.engine.history.TransferRecord;
import io.sagaledger.engine.history.TransferRecords;
import io.sagaledger.engine.saga.Saga;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.operation.transfer.CreateRecall;
import io.sagaledger.model.operation.transfer.CreateRefund;
import io.sagaledger.model.operation.transfer.FindRecall;
import io.sagaledger.model.operation.transfer.GetRecallTotal;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.HistoryReader;
import io.sagaledger.replica.machine.KeyUsage;
import io.sagaledger.replica.machine.Principal;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds recalls by their original, which is also the scope of their keys. It changes no replicated state. */
final class RecallLookup implements KeyScope {
    private final MachineState state;
    private final RefundQueries refunds;

    RecallLookup(MachineState state, RefundQueries refunds) {
        this.state = state;
        this.refunds = refunds;
    }

    @Override
    public long hashKey(Request write) {
        return hashOriginal(((CreateRecall) write).original());
    }

    long hashOriginal(TransferId original) {
        return state.refunds.hashRecallKey(state.refunds.getKey(original));
    }

    @Nullable
    Saga findOpenRecall(TransferId original) {
        Saga recall = state.sagas.findOpenRecall(state.refunds.getKey(original));
        return recall != null && recall.isRecallOf(original) ? recall : null;
    }

    /** A payment at its limit of recalls has no unused key. The owner admits one recall of a payment at a time, so the count is exact. */
    @Override
    public KeyUsage checkKey(long keyHash, Request write, LongPredicate mightContain) {
        var request = (CreateRecall) write;
        Saga open = findOpenRecall(request.original());
        if (hasKey(open, request)) {
            return KeyUsage.Known.USED;
        }
        // The open recall can end before this one is applied.
        int openCount = open == null ? 0 : 1;
        Function<HistoryReader, List<TransferRecord>> search = prepareRecentSearch(request.original());
        return mightContain.test(keyHash)
                ? new KeyUsage.Unknown(history -> {
                    List<TransferRecord> recent = search.apply(history);
                    return findByKey(recent, request) != null
                            || recent.size() + openCount >= GetRecallTotal.MAX_RECENT_RECALL_COUNT;
                })
                : KeyUsage.Known.UNUSED;
    }

    @Override
    public Request unwrapRequest(Request write) {
        return write;
    }

    @Override
    public ApplyResult resolveRetry(Principal principal, Request write) {
        var request = (CreateRecall) write;
        if (!principal.canAccess(request.requesterId())) {
            return new ApplyResult.Ready(Problems.NOT_PAYER);
        }
        Saga open = findOpenRecall(request.original());
        if (open != null && hasKey(open, request)) {
            return KeyLookup.answerRetry(request, open);
        }
        Function<HistoryReader, List<TransferRecord>> search = prepareRecentSearch(request.original());
        int openCount = open == null ? 0 : 1;
        Response.Problem refusal = open == null ? describeLimit(request.original()) : describeOpenRecall(open);
        return new ApplyResult.Deferred(history -> {
            List<TransferRecord> recent = search.apply(history);
            TransferRecord ended = findByKey(recent, request);
            if (ended != null) {
                return KeyLookup.answerRetry(request, ended);
            }
            return recent.size() + openCount >= GetRecallTotal.MAX_RECENT_RECALL_COUNT
                    ? new ApplyResult.Ready(refusal)
                    : new ApplyResult.Resubmit(false);
        });
    }

    static Response.Problem describeOpenRecall(Saga open) {
        return new Response.Problem(
                ErrorCode.RECALL_EXISTS,
                "transfer id=%s has the open recall id=%s"
                        .formatted(
                                open.getOriginalId().toApiString(), open.getId().toApiString()));
    }

    private static Response.Problem describeLimit(TransferId original) {
        return new Response.Problem(
                ErrorCode.INVALID_STATE,
                "transfer id=%s has had %d recalls within the key period, which is the limit"
                        .formatted(original.toApiString(), GetRecallTotal.MAX_RECENT_RECALL_COUNT));
    }

    ApplyResult getRecallTotal(Caller caller, GetRecallTotal request) {
        ApplyResult total = refunds.getRefundTotal(caller, request.totalRead());
        TransferId original = request.totalRead().original();
        if (findOpenRecall(original) != null) {
            return total;
        }
        Function<HistoryReader, List<TransferRecord>> search = prepareRecentSearch(original);
        return new ApplyResult.Deferred(history -> {
            List<TransferRecord> recent = search.apply(history);
            return recent.size() < GetRecallTotal.MAX_RECENT_RECALL_COUNT || findByKey(recent, request) != null
                    ? total
                    : new ApplyResult.Ready(describeLimit(original));
        });
    }

    ApplyResult findRecall(Caller caller, FindRecall request) {
        Saga open = findOpenRecall(request.original());
        String returnKey = request.returnKey();
        ApplyResult openResult = open == null ? null : TransferQueries.showIfVisible(open, caller.principal());
        if (openResult != null && returnKey == null) {
            return openResult;
        }
        long keyHash = hashOriginal(request.original());
        long minTimeMillis =
                Math.min(request.minTimeMillis() - CreditWindow.TIME_MARGIN_MILLIS, state.getKeyCutoffMillis());
        return new ApplyResult.Deferred(history -> {
            TransferRecord found = TransferRecords.findNewest(
                    history,
                    request.shard(),
                    keyHash,
                    minTimeMillis,
                    ended -> ended.isRecallOf(request.original())
                            && (returnKey == null
                                    || request.matchesDecision(
                                            ended.getDetails().attributes(), ended.getCapturedAmount())));
            return found == null && openResult != null
                    ? openResult
                    : TransferQueries.showIfVisible(found, caller.principal());
        });
    }

    /** Returns whether the pacs.004 of {@code refund} has accepted a recall, with the key that it would give the refund. */
    KeyUsage checkAcceptKey(CreateRefund refund, LongPredicate mightContain) {
        Predicate<TransferRecord> hasReturnKey =
                recall -> refund.key().equals(recall.getDetails().attributes().getReturnKey());
        Saga open = findOpenRecall(refund.original());
        if (open != null && hasReturnKey.test(open)) {
            return KeyUsage.Known.USED;
        }
        Function<HistoryReader, List<TransferRecord>> search = prepareRecentSearch(refund.original());
        return mightContain.test(hashOriginal(refund.original()))
                ? new KeyUsage.Unknown(history -> search.apply(history).stream().anyMatch(hasReturnKey))
                : KeyUsage.Known.UNUSED;
    }

    /** The result lists the ended recalls of {@code original} whose keys last, on any thread. */
    private Function<HistoryReader, List<TransferRecord>> prepareRecentSearch(TransferId original) {
        int shard = state.context.getShard();
        long keyHash = hashOriginal(original);
        long cutoffMillis = state.getKeyCutoffMillis();
        Predicate<TransferRecord> filter =
                ended -> ended.isRecallOf(original) && ended.getLastStepMillis() >= cutoffMillis;
        return history -> history.findByKeyHash(keyHash, cutoffMillis).stream()
                .map(record -> TransferRecords.findFirstMatch(List.of(record), shard, filter))
                .filter(Objects::nonNull)
                .toList();
    }

    private static @Nullable TransferRecord findByKey(List<TransferRecord> recalls, Request.ForKey request) {
        return recalls.stream()
                .filter(recall -> hasKey(recall, request))
                .findFirst()
                .orElse(null);
    }

    private static boolean hasKey(@Nullable TransferRecord recall, Request.ForKey request) {
        return recall != null
                && recall.getDetails().key().equals(request.packedKey().normalize());
    }
}
