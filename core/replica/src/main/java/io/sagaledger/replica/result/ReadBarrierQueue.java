package io.sagaledger.replica.result;

import io.sagaledger.replica.log.EntryApplier;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.ReplicatedStateMachine;
import io.sagaledger.replica.routing.Reply;
import io.sagaledger.replica.worker.HostContext;
import io.sagaledger.replica.worker.Prefetch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Holds confirmed reads until the replica has applied every write that was acknowledged before they arrived. */
public final class ReadBarrierQueue {
    private static final long BARRIER_TIMEOUT_NANOS = 5_000_000_000L;

    /** Up to {@link EntryApplier#PREFETCH_BATCH_SIZE} reads that wait for the same barrier. */
    private static final class Batch {
        final long token;
        final long deadlineNanos;
        final List<MachineRequest> requests = new ArrayList<>();
        final List<Runnable> reads = new ArrayList<>();
        final List<Consumer<Reply>> callbacks = new ArrayList<>();

        Batch(long token, long deadlineNanos) {
            this.token = token;
            this.deadlineNanos = deadlineNanos;
        }
    }

    private final HostContext context;
    private final int shard;
    private final Supplier<ReplicatedStateMachine> machine;
    private final ArrayDeque<Batch> batches = new ArrayDeque<>();
    /** The token of the next barrier request, or 0 if no read needs one. */
    private long unrequestedToken;

    /** Keeps the compiler from eliminating the prefetches. */
    @SuppressWarnings("unused")
    private long prefetchSink;

    public ReadBarrierQueue(HostContext context, int shard, Supplier<ReplicatedStateMachine> machine) {
        this.context = context;
        this.shard = shard;
        this.machine = machine;
    }

    /** Runs {@code read} after a barrier, or fails {@code callback}. */
    public void add(Runnable read, Consumer<Reply> callback) {
        add(null, read, callback);
    }

    /** Also prefetches the rows of {@code request}. */
    public void add(@Nullable MachineRequest request, Runnable read, Consumer<Reply> callback) {
        if (unrequestedToken == 0) {
            unrequestedToken = context.createBarrierToken();
        }
        Batch batch = batches.peekLast();
        if (batch == null
                || batch.token != unrequestedToken
                || batch.reads.size() == EntryApplier.PREFETCH_BATCH_SIZE) {
            batch = new Batch(unrequestedToken, context.getNowNanos() + BARRIER_TIMEOUT_NANOS);
            batches.add(batch);
        }
        if (request != null) {
            batch.requests.add(request);
        }
        batch.reads.add(read);
        batch.callbacks.add(callback);
    }

    public void flushReads() {
        if (unrequestedToken != 0) {
            context.getConsensus().requestReadBarrier(shard, unrequestedToken);
            unrequestedToken = 0;
        }
    }

    public void onBarrier(long token) {
        while (!batches.isEmpty() && batches.element().token <= token) {
            runBatch(batches.remove());
        }
    }

    private void runBatch(Batch batch) {
        prefetchSink = Prefetch.readObjects(batch.reads)
                + Prefetch.readObjects(batch.requests)
                + Prefetch.readObjects(batch.callbacks);
        machine.get().prefetchCommands(batch.requests, List.of());
        batch.reads.forEach(Runnable::run);
    }

    /** Fails the reads whose deadline is not after {@code timeNanos}. */
    public void expireReads(long timeNanos) {
        while (!batches.isEmpty() && batches.element().deadlineNanos <= timeNanos) {
            batches.remove().callbacks.forEach(callback -> callback.accept(Reply.Failed.NOT_SERVING));
        }
    }
}
