package io.sagaledger.replica.result;

import io.sagaledger.replica.machine.ReplicatedStateMachine;
import io.sagaledger.replica.machine.RequestRow;
import io.sagaledger.replica.routing.Reply;
import io.sagaledger.replica.routing.ReplyDispatcher;
import io.sagaledger.replica.worker.HostContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Holds confirmed reads until the replica has applied every write that was acknowledged before they arrived. */
public final class ReadBarrierQueue {
    private static final long BARRIER_TIMEOUT_NANOS = 5_000_000_000L;

    private record Task(Runnable read, Consumer<Reply> callback) {}

    /** The reads that wait for the same barrier. */
    private static final class Batch {
        final long token;
        final long deadlineNanos;
        final List<Task> tasks = new ArrayList<>();
        int rowCount;

        Batch(long token, long deadlineNanos) {
            this.token = token;
            this.deadlineNanos = deadlineNanos;
        }
    }

    private final HostContext context;
    private final int shard;
    private final Supplier<ReplicatedStateMachine> machine;
    private final ArrayDeque<Batch> batches = new ArrayDeque<>();

    /** The rows of all batches, in order. */
    private final ReadRows rows;

    /** The token of the next barrier request, or 0 if no read needs one. */
    private long unrequestedToken;

    public ReadBarrierQueue(
            HostContext context, int shard, Supplier<ReplicatedStateMachine> machine, ReplyDispatcher replies) {
        rows = new ReadRows(context.getProtocol().getRequestFormat(), replies);
        this.context = context;
        this.shard = shard;
        this.machine = machine;
    }

    /** Runs {@code read} after a barrier, or fails {@code callback}. */
    public void add(Runnable read, Consumer<Reply> callback) {
        getOpenBatch().tasks.add(new Task(read, callback));
    }

    /** Passes {@code read} to the {@link ReadRows.Executor} after a barrier, or fails its address. */
    public void addRow(RequestRow read, int sink, long callId) {
        getOpenBatch().rowCount++;
        rows.addRead(read, sink, callId);
    }

    private Batch getOpenBatch() {
        if (unrequestedToken == 0) {
            unrequestedToken = context.createBarrierToken();
        }
        Batch batch = batches.peekLast();
        if (batch == null || batch.token != unrequestedToken) {
            batch = new Batch(unrequestedToken, context.getNowNanos() + BARRIER_TIMEOUT_NANOS);
            batches.add(batch);
        }
        return batch;
    }

    public void flushReads() {
        if (unrequestedToken != 0) {
            context.getConsensus().requestReadBarrier(shard, unrequestedToken);
            unrequestedToken = 0;
        }
    }

    public void onBarrier(long token, ReadRows.Executor executor) {
        while (!batches.isEmpty() && batches.element().token <= token) {
            Batch batch = batches.remove();
            rows.executeReads(batch.rowCount, machine.get(), executor);
            batch.tasks.forEach(task -> task.read().run());
        }
    }

    /** Fails the reads whose deadline is not after {@code timeNanos}. */
    public void expireReads(long timeNanos) {
        while (!batches.isEmpty() && batches.element().deadlineNanos <= timeNanos) {
            Batch batch = batches.remove();
            rows.failReads(batch.rowCount);
            batch.tasks.forEach(task -> task.callback().accept(Reply.Failed.NOT_SERVING));
        }
    }
}
