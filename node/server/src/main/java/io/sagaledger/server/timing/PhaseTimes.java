package io.sagaledger.server.timing;

import java.util.Arrays;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A histogram of the durations of each {@link Phase}. Callers record batches, frames or entries, and never single requests. Thread-safe. */
public final class PhaseTimes {
    /** Ten bounds per power of ten, from 0.1 ms to 8 s. */
    private static final long[] BOUNDS_NANOS = LongStream.of(1_000, 10_000, 100_000, 1_000_000, 10_000_000)
            .flatMap(unit -> LongStream.of(100, 125, 160, 200, 250, 320, 400, 500, 630, 800)
                    .map(step -> step * unit))
            .toArray();

    private static final int BUCKET_COUNT = BOUNDS_NANOS.length + 1;

    private final AtomicLongArray counts = new AtomicLongArray(Phase.values().length * BUCKET_COUNT);
    private final AtomicLongArray sumsNanos = new AtomicLongArray(Phase.values().length);

    /** Returns the inclusive upper bounds of all buckets but the last, which is unbounded. */
    public static long[] getBoundsNanos() {
        return BOUNDS_NANOS.clone();
    }

    /** A negative duration, which the clocks of two nodes can cause, counts as 0. */
    @SuppressWarnings("EnumOrdinal") // The index never leaves this object.
    public void recordDuration(Phase phase, long durationNanos) {
        int index = Arrays.binarySearch(BOUNDS_NANOS, durationNanos);
        counts.incrementAndGet(phase.ordinal() * BUCKET_COUNT + (index < 0 ? -index - 1 : index));
        sumsNanos.addAndGet(phase.ordinal(), Math.max(0, durationNanos));
    }

    /** Returns an executor that records how long each task waits for {@code executor}. */
    public Executor timeQueue(Phase phase, Executor executor) {
        return task -> {
            long postedNanos = System.nanoTime();
            executor.execute(() -> {
                recordDuration(phase, System.nanoTime() - postedNanos);
                task.run();
            });
        };
    }

    @SuppressWarnings("EnumOrdinal")
    public long[] getBucketCounts(Phase phase) {
        return IntStream.range(0, BUCKET_COUNT)
                .mapToLong(bucket -> counts.get(phase.ordinal() * BUCKET_COUNT + bucket))
                .toArray();
    }

    @SuppressWarnings("EnumOrdinal")
    public long getSumNanos(Phase phase) {
        return sumsNanos.get(phase.ordinal());
    }
}
