package io.sagaledger.devcluster;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** One direction between two nodes. All of its connections and datagrams share one queue, as they do in a router. Thread-safe. */
final class ProxiedLink {
    /** The arrival time of a datagram that is lost. */
    static final long NEVER = Long.MAX_VALUE;

    private static final int SEGMENT_BYTES = 1_400;
    private static final int PACKET_OVERHEAD_BYTES = 40;
    private static final long MAX_QUEUE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final long delayNanos;
    private volatile boolean cut;
    private volatile LinkCondition condition = LinkCondition.NORMAL;
    private volatile long conditionStartNanos;
    private long busyUntilNanos = System.nanoTime();

    ProxiedLink(long delayNanos) {
        this.delayNanos = delayNanos;
    }

    void setCut(boolean isCut) {
        cut = isCut;
    }

    synchronized void setCondition(LinkCondition newCondition) {
        conditionStartNanos = System.nanoTime();
        condition = newCondition;
        busyUntilNanos = conditionStartNanos;
    }

    /** Returns whether the link now drops the next {@code byteCount} bytes of a connection, and each retransmission of them. */
    boolean blocksStreamBytes(int byteCount, int maxSegmentBytes, long openNanos) {
        LinkCondition current = condition;
        int segmentBytes = Math.min(byteCount, Math.min(maxSegmentBytes, SEGMENT_BYTES));
        return cut
                || segmentBytes + PACKET_OVERHEAD_BYTES > current.maxSegmentBytes()
                || (current.blocksOpenConnections() && openNanos - conditionStartNanos < 0);
    }

    /** Returns when bytes of a connection arrive. A connection loses nothing, so a lost segment arrives a round trip late. */
    long transmitStreamBytes(int byteCount, long nowNanos) {
        if (condition.equals(LinkCondition.NORMAL)) {
            return nowNanos + delayNanos;
        }
        int segmentCount = Math.ceilDiv(byteCount, SEGMENT_BYTES);
        return passQueue(byteCount, segmentCount, nowNanos) + getDelayNanos() * (isAnyPacketLost(segmentCount) ? 3 : 1);
    }

    /** Returns when a datagram arrives, or {@link #NEVER}. */
    synchronized long transmitDatagram(int byteCount, long nowNanos) {
        boolean lost = cut
                || byteCount + PACKET_OVERHEAD_BYTES > condition.maxDatagramBytes()
                || busyUntilNanos - nowNanos > MAX_QUEUE_NANOS
                || isAnyPacketLost(1);
        return lost ? NEVER : passQueue(byteCount, 1, nowNanos) + getDelayNanos();
    }

    private synchronized long passQueue(int byteCount, int packetCount, long nowNanos) {
        double megabitsPerSecond = condition.megabitsPerSecond();
        if (megabitsPerSecond == 0) {
            return nowNanos;
        }
        double bitCount = (byteCount + (double) packetCount * PACKET_OVERHEAD_BYTES) * Byte.SIZE;
        busyUntilNanos = Math.max(busyUntilNanos, nowNanos) + (long) (bitCount / megabitsPerSecond * 1e3);
        return busyUntilNanos;
    }

    private boolean isAnyPacketLost(int packetCount) {
        return ThreadLocalRandom.current().nextDouble() >= Math.pow(1 - condition.lossPercent() / 100, packetCount);
    }

    private long getDelayNanos() {
        return delayNanos + (long) (condition.extraDelayMillis() * 1e6);
    }
}
