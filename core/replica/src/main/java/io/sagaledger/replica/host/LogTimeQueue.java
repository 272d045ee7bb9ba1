package io.sagaledger.replica.host;

import io.sagaledger.replica.admission.ForwardFence;
import io.sagaledger.replica.log.ShardState;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.routing.Reply;
import io.sagaledger.replica.worker.HostContext;
import io.sagaledger.replica.worker.MessageType;
import io.sagaledger.replica.worker.PeerLink;
import io.sagaledger.replica.worker.ReplicaView;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Holds reads until the applied log has reached the time that their results describe. Log time never decreases, so no later entry
 * precedes that time. An idle shard has no entry to wait for, so the queue asks the owner for one.
 */
final class LogTimeQueue {
    private static final long TIMEOUT_NANOS = 5_000_000_000L;
    private static final long ENTRY_REQUEST_INTERVAL_NANOS = 100_000_000;

    private record Waiter(long logTimeMillis, long deadlineNanos, Runnable read, Consumer<Reply> callback) {}

    private final HostContext context;
    private final ReplicaView replica;
    private final Supplier<ShardState> state;
    private final BiConsumer<Integer, ForwardFence> localOwner;
    private final PriorityQueue<Waiter> waiters = new PriorityQueue<>(Comparator.comparingLong(Waiter::logTimeMillis));
    private long nextEntryRequestNanos = Long.MIN_VALUE;

    LogTimeQueue(
            HostContext context,
            ReplicaView replica,
            Supplier<ShardState> state,
            BiConsumer<Integer, ForwardFence> localOwner) {
        this.context = context;
        this.replica = replica;
        this.state = state;
        this.localOwner = localOwner;
    }

    boolean hasReachedTimeOf(MachineRequest request) {
        return hasReached(request.getMinLogTimeMillis(context.getClusterTimeMillis()));
    }

    /** Runs {@code read} once the log has reached the time that {@code request} needs, or fails {@code callback}. */
    void add(MachineRequest request, Runnable read, Consumer<Reply> callback) {
        long logTimeMillis = request.getMinLogTimeMillis(context.getClusterTimeMillis());
        if (hasReached(logTimeMillis)) {
            read.run();
        } else {
            waiters.add(new Waiter(logTimeMillis, context.getNowNanos() + TIMEOUT_NANOS, read, callback));
            requestEntry(logTimeMillis);
        }
    }

    /** Advances the log for the repetitions of {@code request}, which does not wait. */
    void advanceLogFor(MachineRequest request) {
        requestEntry(request.getMinLogTimeMillis(context.getClusterTimeMillis()));
    }

    void onEntryApplied() {
        while (!waiters.isEmpty() && hasReached(waiters.element().logTimeMillis())) {
            waiters.remove().read().run();
        }
    }

    void onTick() {
        if (!waiters.isEmpty()) {
            requestEntry(waiters.element().logTimeMillis());
        }
    }

    /** Fails the reads whose deadline is not after {@code timeNanos}. */
    void expireReads(long timeNanos) {
        List<Waiter> expired = waiters.stream()
                .filter(waiter -> waiter.deadlineNanos() <= timeNanos)
                .toList();
        waiters.removeIf(waiter -> waiter.deadlineNanos() <= timeNanos);
        expired.forEach(waiter -> waiter.callback().accept(Reply.Failed.NOT_SERVING));
    }

    private boolean hasReached(long logTimeMillis) {
        return state.get().getPosition().timeMillis() >= logTimeMillis;
    }

    private void requestEntry(long logTimeMillis) {
        if (hasReached(logTimeMillis)
                || context.getClusterTimeMillis() < logTimeMillis
                || context.getNowNanos() < nextEntryRequestNanos) {
            return;
        }
        nextEntryRequestNanos = context.getNowNanos() + ENTRY_REQUEST_INTERVAL_NANOS;
        // An owner of any release logs a fence. This one covers no write, because request ids are positive.
        var fence = new ForwardFence(replica.getGroupStatus().term(), -1, 0);
        PeerLink leader = replica.findLinkToLeader();
        if (leader == null) {
            localOwner.accept(context.getConfig().node(), fence);
        } else {
            fence.writeTo(leader.beginMessage(MessageType.FORWARD_FENCE, replica.getShard()));
        }
    }
}
