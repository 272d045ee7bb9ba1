package io.sagaledger.engine.handler;

import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.engine.history.CreditWindow;
import io.sagaledger.engine.history.RefundTotalRecord;
import io.sagaledger.engine.history.TimeSearch;
import io.sagaledger.engine.reconciliation.RefundOriginals;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.engine.table.RefundCounters;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.operation.transfer.FindRefundPayer;
import io.sagaledger.model.operation.transfer.GetRefundTotal;
import io.sagaledger.model.operation.transfer.GetRefundedAmount;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.HistoryReader;
import io.sagaledger.replica.machine.ReconciledGenerations;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads the refund counter of a transfer from memory or from the history. It changes no replicated state. */
final class RefundQueries {

    private final MachineState state;

    RefundQueries(MachineState state) {
        this.state = state;
    }

    ApplyResult getRefundTotal(Caller caller, GetRefundTotal request) {
        return new ApplyResult.GenerationRead(
                generations -> request.reconciledGeneration() < generations.getGeneration(state.context.getShard())
                        ? new ApplyResult.Ready(RefundOriginals.RECONCILIATION_IN_PROGRESS)
                        : readTotal(request.original(), request.creditedAtMillis(), generations, false));
    }

    ApplyResult getRefundedAmount(Caller caller, GetRefundedAmount request) {
        return new ApplyResult.GenerationRead(generations -> {
            RefundTotalRecord total = state.refunds.findTotal(request.original());
            if (total == null) {
                // A counter leaves memory only while it has no refund in flight.
                boolean mayBeDropped = state.level1Keys.mayHaveLastedUntil(
                        RefundCounters.computeLevel1DropMillis(request.creditedAtMillis()));
                return readTotal(request.original(), request.creditedAtMillis(), generations, mayBeDropped);
            }
            long completedAmount = total.amount() - state.refunds.getInFlightAmount(request.original());
            return new ApplyResult.Ready(
                    new Response.RefundTotal(total.payer(), completedAmount, state.refunds.getVersion()));
        });
    }

    /**
     * A total follows the original's credit. If this shard lost that, it follows the start of the gap. A saga that was credited after a recovery of its own
     * shard can have had an earlier credit.
     */
    private long findMinTotalMillis(TransferId original, long creditedAtMillis, ReconciledGenerations generations) {
        long originalGeneration = generations.getGeneration(original.shard());
        boolean spansRecovery = original.sequence() <= originalGeneration * MachineContext.SEQUENCES_PER_MILLISECOND
                && creditedAtMillis >= originalGeneration;
        long minMillis = creditedAtMillis - CreditWindow.TIME_MARGIN_MILLIS;
        return spansRecovery ? Long.MIN_VALUE : state.losses.findEarliestMillis(minMillis, minMillis);
    }

    /** With {@code mayBeDropped}, a missing total is unknown instead of 0. */
    private ApplyResult readTotal(
            TransferId original, long creditedAtMillis, ReconciledGenerations generations, boolean mayBeDropped) {
        long version = state.refunds.getVersion();
        RefundTotalRecord inMemory = state.refunds.findTotal(original);
        if (inMemory != null) {
            return createTotal(inMemory, version);
        }
        Function<HistoryReader, @Nullable RefundTotalRecord> lookup =
                createLookup(original, findMinTotalMillis(original, creditedAtMillis, generations));
        return new ApplyResult.Deferred(history -> {
            RefundTotalRecord stored = lookup.apply(history);
            if (stored != null) {
                return createTotal(stored, version);
            }
            // A total is written after its counter was idle, and so is later than the credit. Retention may have
            // deleted it.
            boolean complete = !mayBeDropped && TimeSearch.isRetainedFrom(history, creditedAtMillis + 1);
            return new ApplyResult.Ready(
                    complete ? new Response.RefundTotal(0, 0, version) : Problems.TRANSFER_NOT_FOUND);
        });
    }

    ApplyResult findRefundPayer(Caller caller, FindRefundPayer request) {
        long version = state.refunds.getVersion();
        RefundTotalRecord inMemory = state.refunds.findTotal(request.original());
        Function<HistoryReader, @Nullable RefundTotalRecord> lookup = createLookup(request.original(), Long.MIN_VALUE);
        return inMemory != null
                ? createTotal(inMemory, version)
                : new ApplyResult.Deferred(history -> {
                    RefundTotalRecord stored = lookup.apply(history);
                    return stored == null
                            ? new ApplyResult.Ready(Problems.TRANSFER_NOT_FOUND)
                            : createTotal(stored, version);
                });
    }

    private Function<HistoryReader, @Nullable RefundTotalRecord> createLookup(TransferId original, long minTimeMillis) {
        long key = state.refunds.getKey(original);
        long keyHash = RefundTotalRecord.hashKey(state.context, key);
        return history -> RefundTotalRecord.findNewest(history, keyHash, key, minTimeMillis);
    }

    private static ApplyResult createTotal(RefundTotalRecord total, long version) {
        return new ApplyResult.Ready(new Response.RefundTotal(total.payer(), total.amount(), version));
    }
}
