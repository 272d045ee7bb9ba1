package io.sagaledger.replica.result;

import io.sagaledger.codec.RecordQueue;
import io.sagaledger.replica.log.EntryApplier;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.Principal;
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

    /** Executes the reads whose barrier has passed. */
    public interface ReadExecutor {
        /** Replies to an address of the {@link ReplyDispatcher}. */
        void executeConfirmedRead(Principal principal, MachineRequest read, int sink, long callId);
    }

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
    private final ReplyDispatcher replies;
    private final ArrayDeque<Batch> batches = new ArrayDeque<>();

    /** For each row of the batches, in order: its sink, its call id and the request. */
    private final RecordQueue rows = new RecordQueue();

    private final RequestRow workingRow = new RequestRow();
    /** The token of the next barrier request, or 0 if no read needs one. */
    private long unrequestedToken;

    public ReadBarrierQueue(
            HostContext context, int shard, Supplier<ReplicatedStateMachine> machine, ReplyDispatcher replies) {
        this.replies = replies;
        this.context = context;
        this.shard = shard;
        this.machine = machine;
    }

    /** Runs {@code read} after a barrier, or fails {@code callback}. */
    public void add(Runnable read, Consumer<Reply> callback) {
        getOpenBatch().tasks.add(new Task(read, callback));
    }

    /** Passes {@code read} to the {@link ReadExecutor} after a barrier, or fails its address. */
    public void addRow(RequestRow read, int sink, long callId) {
        getOpenBatch().rowCount++;
        rows.addValue(sink);
        rows.addValue(callId);
        rows.addRecord(read);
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

    public void onBarrier(long token, ReadExecutor executor) {
        while (!batches.isEmpty() && batches.element().token <= token) {
            Batch batch = batches.remove();
            for (int remaining = batch.rowCount; remaining > 0; remaining -= EntryApplier.PREFETCH_BATCH_SIZE) {
                executeRows(Math.min(remaining, EntryApplier.PREFETCH_BATCH_SIZE), executor);
            }
            batch.tasks.forEach(task -> task.read().run());
        }
    }

    /** Decodes all rows first, so that the cache misses of their accounts overlap. */
    private void executeRows(int rowCount, ReadExecutor executor) {
        List<MachineRequest> reads = new ArrayList<>(rowCount);
        var principals = new Principal[rowCount];
        var sinks = new int[rowCount];
        var callIds = new long[rowCount];
        for (int index = 0; index < rowCount; index++) {
            sinks[index] = (int) rows.removeValue();
            callIds[index] = rows.removeValue();
            rows.removeRecord(workingRow);
            principals[index] = workingRow.getPrincipal();
            reads.add(workingRow.decodeRequest(context.getProtocol().getRequestFormat()));
        }
        machine.get().prefetchCommands(reads, List.of());
        for (int index = 0; index < rowCount; index++) {
            executor.executeConfirmedRead(principals[index], reads.get(index), sinks[index], callIds[index]);
        }
    }

    /** Fails the reads whose deadline is not after {@code timeNanos}. */
    public void expireReads(long timeNanos) {
        while (!batches.isEmpty() && batches.element().deadlineNanos <= timeNanos) {
            Batch batch = batches.remove();
            for (int index = 0; index < batch.rowCount; index++) {
                int sink = (int) rows.removeValue();
                long callId = rows.removeValue();
                rows.removeRecord(workingRow);
                replies.sendReply(sink, callId, Reply.Failed.NOT_SERVING);
            }
            batch.tasks.forEach(task -> task.callback().accept(Reply.Failed.NOT_SERVING));
        }
    }
}
