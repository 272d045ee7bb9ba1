package io.sagaledger.replica.result;

import io.sagaledger.replica.ShardStore;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.HistoryReader;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.ReconciledGenerations;
import io.sagaledger.replica.machine.Refusal;
import io.sagaledger.replica.routing.Reply;
import io.sagaledger.replica.routing.ReplyDispatcher;
import io.sagaledger.replica.worker.IdMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Turns the state machine's results into replies, reading the history or waiting for a notification where they need it. Each reply passes the {@link DisclosureGate}. */
public final class ResultResolver {
    private final ShardStore store;
    private final OutcomeWaiters waiters;
    private final ReplyDispatcher replies;
    private final DisclosureGate gate;
    private final Supplier<ReconciledGenerations> generations;
    private final IdMap<Consumer<Reply>> openReads = new IdMap<>();
    private final BulkReadQueue bulkReads = new BulkReadQueue();
    private long lastReadId;

    public ResultResolver(
            ShardStore store,
            OutcomeWaiters waiters,
            ReplyDispatcher replies,
            DisclosureGate gate,
            Supplier<ReconciledGenerations> generations) {
        this.replies = replies;
        this.gate = gate;
        this.generations = generations;
        this.store = store;
        this.waiters = waiters;
    }

    /** Returns whether {@code result} is or awaits a row, which needs no callback. */
    public static boolean yieldsRow(ApplyResult result) {
        return result instanceof ApplyResult.ReadyRow || result instanceof ApplyResult.AwaitingState;
    }

    /** Replies to an address of the {@link ReplyDispatcher} with a result that {@link #yieldsRow}. */
    public void resolveRow(ApplyResult result, boolean isWrite, int sink, long callId) {
        if (result instanceof ApplyResult.ReadyRow ready) {
            gate.sendRow(ready.response(), isWrite, sink, callId);
        } else {
            waiters.addStateWaiter((ApplyResult.AwaitingState) result, isWrite, sink, callId);
        }
    }

    public void resolveReadResult(int participantId, MachineRequest read, ApplyResult result, int sink, long callId) {
        if (yieldsRow(result)) {
            resolveRow(result, false, sink, callId);
        } else {
            resolveRead(participantId, result, gate.guardCallback(read, false, replies.createCallback(sink, callId)));
        }
    }

    public void resolveReadResult(int participantId, ApplyResult result, Consumer<Reply> callback) {
        resolveRead(participantId, result, gate.guardCallback(null, false, callback));
    }

    private void resolveRead(int participantId, ApplyResult result, Consumer<Reply> callback) {
        resolveResult(participantId, result, false, callback, _ -> callback.accept(Reply.Failed.NOT_SERVING));
    }

    /** Passes a reply to {@code callback}, unless the result asks for the write to be submitted again. */
    public void resolveWriteResult(
            int participantId,
            ApplyResult result,
            Consumer<Reply> callback,
            Consumer<ApplyResult.Resubmit> onResubmit) {
        resolveResult(participantId, result, true, gate.guardCallback(null, true, callback), onResubmit);
    }

    private void resolveResult(
            int participantId,
            ApplyResult result,
            boolean isWrite,
            Consumer<Reply> callback,
            Consumer<ApplyResult.Resubmit> onResubmit) {
        switch (result) {
            case ApplyResult.Ready(MachineResponse response) -> callback.accept(new Reply.Executed(response));
            case ApplyResult.ReadyRow _, ApplyResult.AwaitingState _ ->
                resolveRow(result, isWrite, ReplyDispatcher.CALLBACK_SINK, replies.addCallback(callback));
            case ApplyResult.Pending pending -> waiters.addWaiter(pending, isWrite, callback);
            case ApplyResult.Resubmit resubmit -> onResubmit.accept(resubmit);
            case ApplyResult.GenerationRead pending ->
                resolveResult(participantId, pending.read().apply(generations.get()), isWrite, callback, onResubmit);
            case ApplyResult.BulkRead bulk -> queueBulkRead(bulk, callback);
            case ApplyResult.Deferred deferred ->
                readHistory(
                        participantId,
                        deferred.task(),
                        next -> resolveResult(participantId, next, isWrite, callback, onResubmit),
                        callback,
                        refusal -> Reply.createRefusal(refusal.kind(), refusal.detail()));
        }
    }

    private void queueBulkRead(ApplyResult.BulkRead bulk, Consumer<Reply> callback) {
        long readId = ++lastReadId;
        openReads.add(readId, callback);
        bulkReads.addRead(
                bulk.getQueueId(),
                bulk.recordCount(),
                () -> finishRead(
                        readId,
                        () -> resolveRead(bulk.participantId(), bulk.read(), reply -> {
                            bulkReads.onReadEnded(bulk.getQueueId(), bulk.recordCount());
                            callback.accept(reply);
                        })));
    }

    /** Calls exactly one of {@code onResult} and {@code onFailure}, even if the replica closes. */
    public <T> void readHistory(Function<HistoryReader, T> task, Consumer<T> onResult, Consumer<Reply> onFailure) {
        readHistory(Principal.OPERATOR.participantId(), task, onResult, onFailure, _ -> Reply.Failed.INTERRUPTED);
    }

    private <T> void readHistory(
            int participantId,
            Function<HistoryReader, T> task,
            Consumer<T> onResult,
            Consumer<Reply> onFailure,
            Function<Refusal, Reply> archiveFailureMapper) {
        long readId = ++lastReadId;
        openReads.add(readId, onFailure);
        store.readHistory(
                participantId,
                task,
                result -> finishRead(readId, () -> onResult.accept(result)),
                () -> finishRead(readId, () -> onFailure.accept(Reply.Failed.INTERRUPTED)),
                refusal -> finishRead(readId, () -> onFailure.accept(archiveFailureMapper.apply(refusal))));
    }

    /** Fails the open reads, because a closed store runs no callback. */
    public void interruptAll() {
        bulkReads.clear();
        openReads.removeIf(_ -> true).forEach(callback -> callback.accept(Reply.Failed.INTERRUPTED));
    }

    private void finishRead(long readId, Runnable callback) {
        if (openReads.remove(readId) != null) {
            callback.run();
        }
    }
}
