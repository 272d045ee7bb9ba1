package io.sagaledger.bench.metrics;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** Times consecutive segments of {@code segmentSize} events, which follow {@code untimedCount} events. Thread-safe. */
public final class SegmentTimer {
    private final long untimedCount;
    private final long segmentSize;
    private final int segmentCount;
    private final LongConsumer boundaryListener;
    private final AtomicLong eventCount = new AtomicLong();
    private final AtomicLongArray boundaryNanos;

    /** {@code untimedCount} is at least 1. {@code boundaryListener} gets the event count at each segment's start or end. */
    public SegmentTimer(long untimedCount, long segmentSize, int segmentCount, LongConsumer boundaryListener) {
        this.untimedCount = untimedCount;
        this.segmentSize = segmentSize;
        this.segmentCount = segmentCount;
        this.boundaryListener = boundaryListener;
        boundaryNanos = new AtomicLongArray(segmentCount + 1);
    }

    /** Returns the number of events that complete the last segment. */
    public long getTotalEventCount() {
        return untimedCount + segmentSize * segmentCount;
    }

    public void recordEvent(long nowNanos) {
        long timedCount = eventCount.incrementAndGet() - untimedCount;
        if (timedCount >= 0 && timedCount % segmentSize == 0) {
            boundaryNanos.set((int) (timedCount / segmentSize), nowNanos);
            boundaryListener.accept(untimedCount + timedCount);
        }
    }

    /** Returns the events per second from {@code startSegment} to {@code endSegment}, exclusive. */
    public long computeRate(int startSegment, int endSegment) {
        double elapsedNanos = Math.max(1, boundaryNanos.get(endSegment) - boundaryNanos.get(startSegment));
        return Math.round((endSegment - startSegment) * (segmentSize / elapsedNanos) * RunClock.NANOS_PER_SECOND);
    }

    public List<Long> computeSegmentRates() {
        return IntStream.range(0, segmentCount)
                .mapToObj(segment -> computeRate(segment, segment + 1))
                .toList();
    }
}
