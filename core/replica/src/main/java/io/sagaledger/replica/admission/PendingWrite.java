package io.sagaledger.replica.admission;

import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.RequestRow;
import io.sagaledger.replica.routing.ReplyDispatcher;

/** A client's write that cannot be forwarded at once, or whose result is no row. {@code sink} and {@code callId} are an address of the {@link ReplyDispatcher}. */
final class PendingWrite {
    final RequestRow write;
    final int sink;
    final long callId;

    /** When the write arrived, or when it left the {@link FairQueue}. */
    long timerStartNanos;

    /** Whether the last result of the write was a {@link ApplyResult.Resubmit} that awaits other shards. */
    boolean awaitsOtherShards;

    PendingWrite(RequestRow write, int sink, long callId, long timerStartNanos) {
        this.write = write;
        this.sink = sink;
        this.callId = callId;
        this.timerStartNanos = timerStartNanos;
    }
}
