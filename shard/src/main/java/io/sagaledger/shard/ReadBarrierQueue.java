package io.sagaledger.shard;

import java.util.ArrayDeque;
import java.util.function.Consumer;

/** Holds confirmed reads until the replica has applied every write that was acknowledged before they arrived. */
final class ReadBarrierQueue {
    private static final long BARRIER_TIMEOUT_NANOS = 5_000_000_000L;

    private record WaitingRead(long token, long deadlineNanos, Runnable read, Consumer<Reply> callback) {}

    private final HostContext context;
    private final int shard;
    private final ArrayDeque<WaitingRead> reads = new ArrayDeque<>();
    /** The token of the next barrier request, or 0 if no read needs one. */
    private long unrequestedToken;

    ReadBarrierQueue(HostContext context, int shard) {
        this.context = context;
        this.shard = shard;
    }

    /** Runs {@code read} after a barrier, or fails {@code callback}. */
    void add(Runnable read, Consumer<Reply> callback) {
        if (unrequestedToken == 0) {
            unrequestedToken = context.createBarrierToken();
        }
        reads.add(new WaitingRead(unrequestedToken, context.getNowNanos() + BARRIER_TIMEOUT_NANOS, read, callback));
    }

    void flushReads() {
        if (unrequestedToken != 0) {
            context.getConsensus().requestReadBarrier(shard, unrequestedToken);
            unrequestedToken = 0;
        }
    }

    void onBarrier(long token) {
        while (!reads.isEmpty() && reads.element().token() <= token) {
            reads.remove().read().run();
        }
    }

    /** Fails the reads whose deadline is not after {@code timeNanos}. */
    void expireReads(long timeNanos) {
        while (!reads.isEmpty() && reads.element().deadlineNanos() <= timeNanos) {
            reads.remove().callback().accept(Reply.Failed.NOT_SERVING);
        }
    }
}
