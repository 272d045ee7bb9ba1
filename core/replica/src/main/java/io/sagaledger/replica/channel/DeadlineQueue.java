package io.sagaledger.replica.channel;

import com.carrotsearch.hppc.LongArrayDeque;

/** Messages to check after a fixed timeout, in the order of their deadlines. */
final class DeadlineQueue {
    @FunctionalInterface
    interface Handler {
        /** Returns whether the message was probed. */
        boolean checkMessage(int destination, long sequence);
    }

    private final long timeoutNanos;

    /** The deadline, the destination and the sequence of each message. */
    private final LongArrayDeque rows = new LongArrayDeque();

    /** The first row's deadline, so that an idle queue is checked without reading its array. */
    private long nextDeadlineNanos = Long.MAX_VALUE;

    DeadlineQueue(long timeoutNanos) {
        this.timeoutNanos = timeoutNanos;
    }

    void addMessage(int destination, long sequence, long nowNanos) {
        nextDeadlineNanos = Math.min(nextDeadlineNanos, nowNanos + timeoutNanos);
        rows.addLast(nowNanos + timeoutNanos);
        rows.addLast(destination);
        rows.addLast(sequence);
    }

    /** Passes the due messages to {@code handler}, which may add others, until it has probed {@code maxProbeCount} of them. */
    void removeDueMessages(long nowNanos, int maxProbeCount, Handler handler) {
        for (int probeCount = 0; probeCount < maxProbeCount && nextDeadlineNanos <= nowNanos; ) {
            rows.removeFirst();
            int destination = (int) rows.removeFirst();
            long sequence = rows.removeFirst();
            nextDeadlineNanos = rows.isEmpty() ? Long.MAX_VALUE : rows.getFirst();
            probeCount += handler.checkMessage(destination, sequence) ? 1 : 0;
        }
    }
}
