package io.sagaledger.replica.admission;

import io.sagaledger.replica.machine.WorkClass;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/**
 * The writes that wait for capacity in the {@link WriteWindow}. A burst, such as a large batch, waits here, where it holds no state and
 * delays no admitted work. Each participant has one queue for new writes and one for decisions, and all queues get equal weight admitted
 * (start-time fair queuing). When the wait in a queue grows long, its further writes are refused on arrival and its queued ones are still served.
 */
final class AdmissionQueue {
    /** Exceeds a takeover. */
    private static final long BURST_WAIT_NANOS = 2_000_000_000L;

    private static final long OVERLOADED_WAIT_NANOS = 100_000_000;
    private static final long TIMEOUT_NANOS = 10_000_000_000L;

    /** An overload has ended after this long without a refusal. */
    private static final long RECOVERY_NANOS = 5_000_000_000L;

    private record QueueKey(int participantId, WorkClass workClass) {}

    private static final class ParticipantQueue {
        /** Bounded by the gateways' memory budgets. */
        final ArrayDeque<PendingWrite> writes = new ArrayDeque<>();

        long overloadedUntilNanos = Long.MIN_VALUE;

        /** The virtual time of the next admission. Each admitted write advances it by its weight. */
        long startTag;

        /** Orders queues with equal {@link #startTag}. */
        long sequence;

        long getWaitNanos(long nowNanos) {
            return writes.isEmpty() ? 0 : nowNanos - writes.element().timerStartNanos;
        }
    }

    private final Map<QueueKey, ParticipantQueue> queuesByKey = new HashMap<>();

    /** The queues that are not empty, in the order of their turns. */
    private final PriorityQueue<ParticipantQueue> turns =
            new PriorityQueue<>(Comparator.<ParticipantQueue>comparingLong(queue -> queue.startTag)
                    .thenComparingLong(queue -> queue.sequence));

    /** The start tag of the latest admitted write. */
    private long virtualTime;

    private long nextSequence;

    private int size;

    private final Consumer<PendingWrite> onRefused;

    AdmissionQueue(Consumer<PendingWrite> onRefused) {
        this.onRefused = onRefused;
    }

    void addOrRefuse(PendingWrite write, long nowNanos) {
        ParticipantQueue queue = queuesByKey.computeIfAbsent(
                new QueueKey(write.write.getParticipantId(), write.write.getWorkClass()), _ -> new ParticipantQueue());
        if (queue.getWaitNanos(nowNanos)
                > (nowNanos < queue.overloadedUntilNanos ? OVERLOADED_WAIT_NANOS : BURST_WAIT_NANOS)) {
            queue.overloadedUntilNanos = nowNanos + RECOVERY_NANOS;
            onRefused.accept(write);
            return;
        }
        if (queue.writes.isEmpty()) {
            scheduleTurn(queue);
        }
        queue.writes.add(write);
        size++;
    }

    /** Removes the oldest write of the queue whose turn it is. Its commit timeout then starts. */
    PendingWrite admitWrite(long nowNanos) {
        ParticipantQueue queue = turns.remove();
        PendingWrite write = queue.writes.remove();
        virtualTime = queue.startTag;
        queue.startTag += write.write.getWeight();
        if (!queue.writes.isEmpty()) {
            scheduleTurn(queue);
        }
        size--;
        write.timerStartNanos = nowNanos;
        return write;
    }

    private void scheduleTurn(ParticipantQueue queue) {
        queue.startTag = Math.max(queue.startTag, virtualTime);
        queue.sequence = nextSequence++;
        turns.add(queue);
    }

    int size() {
        return size;
    }

    void expireWrites(long nowNanos) {
        if (queuesByKey.isEmpty()) {
            return;
        }
        List<PendingWrite> expired = new ArrayList<>();
        for (ParticipantQueue queue : turns) {
            while (queue.getWaitNanos(nowNanos) > TIMEOUT_NANOS) {
                expired.add(queue.writes.remove());
            }
        }
        size -= expired.size();
        turns.removeIf(queue -> queue.writes.isEmpty());
        queuesByKey
                .values()
                .removeIf(queue -> queue.writes.isEmpty()
                        && nowNanos >= queue.overloadedUntilNanos
                        && (turns.isEmpty() || queue.startTag <= virtualTime));
        expired.forEach(onRefused);
    }
}
