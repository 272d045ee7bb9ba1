package io.sagaledger.replica.result;

import io.sagaledger.replica.log.EntryApplier;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.ReplicatedStateMachine;
import io.sagaledger.replica.routing.Reply;
import io.sagaledger.replica.worker.HostContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Holds confirmed reads until the replica has applied every write that was acknowledged before they arrived. */
public final class ReadBarrierQueue {
    private static final long BARRIER_TIMEOUT_NANOS = 5_000_000_000L;

    private record WaitingRead(
            long token,
            long deadlineNanos,
            @Nullable MachineRequest request,
            Runnable read,
            Consumer<Reply> callback) {}

    private final HostContext context;
    private final int shard;
    private final Supplier<ReplicatedStateMachine> machine;
    private final ArrayDeque<WaitingRead> reads = new ArrayDeque<>();
    /** The token of the next barrier request, or 0 if no read needs one. */
    private long unrequestedToken;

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
        reads.add(new WaitingRead(
                unrequestedToken, context.getNowNanos() + BARRIER_TIMEOUT_NANOS, request, read, callback));
    }

    public void flushReads() {
        if (unrequestedToken != 0) {
            context.getConsensus().requestReadBarrier(shard, unrequestedToken);
            unrequestedToken = 0;
        }
    }

    public void onBarrier(long token) {
        while (isFirstReadDue(token)) {
            runBatch(token);
        }
    }

    private boolean isFirstReadDue(long token) {
        return !reads.isEmpty() && reads.element().token() <= token;
    }

    private void runBatch(long token) {
        List<Runnable> actions = new ArrayList<>();
        List<MachineRequest> requests = new ArrayList<>();
        while (isFirstReadDue(token) && actions.size() < EntryApplier.PREFETCH_BATCH_SIZE) {
            WaitingRead waiting = reads.remove();
            actions.add(waiting.read());
            if (waiting.request() != null) {
                requests.add(waiting.request());
            }
        }
        machine.get().prefetchCommands(requests, List.of());
        actions.forEach(Runnable::run);
    }

    /** Fails the reads whose deadline is not after {@code timeNanos}. */
    public void expireReads(long timeNanos) {
        while (!reads.isEmpty() && reads.element().deadlineNanos() <= timeNanos) {
            reads.remove().callback().accept(Reply.Failed.NOT_SERVING);
        }
    }
}
