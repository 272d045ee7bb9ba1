package io.sagaledger.server.adapter;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** Reads Linux's {@code CLOCK_MONOTONIC_RAW}, which NTP does not adjust, and for which the JDK has no API. One thread uses an instance. */
final class RawMonotonicClock {
    private static final int CLOCK_MONOTONIC_RAW = 4;
    private static final int READING_COUNT = 3;
    private static final MethodHandle CLOCK_GETTIME = linkClockGettime();

    private final MemorySegment timespec = Arena.ofAuto().allocate(JAVA_LONG, 2);
    private long slewNanos;

    /** Returns {@link System#nanoTime} minus this clock, or the previous result if the kernel refuses the call. */
    long measureSlewNanos() {
        // The thread can be descheduled between the two clocks, so the shortest reading counts.
        long minDurationNanos = Long.MAX_VALUE;
        for (int reading = 0; reading < READING_COUNT; reading++) {
            long startNanos = System.nanoTime();
            boolean succeeded = readTimespec();
            long durationNanos = System.nanoTime() - startNanos;
            if (succeeded && durationNanos < minDurationNanos) {
                minDurationNanos = durationNanos;
                long rawNanos = timespec.getAtIndex(JAVA_LONG, 0) * 1_000_000_000 + timespec.getAtIndex(JAVA_LONG, 1);
                slewNanos = startNanos + durationNanos / 2 - rawNanos;
            }
        }
        return slewNanos;
    }

    private boolean readTimespec() {
        try {
            return (int) CLOCK_GETTIME.invokeExact(CLOCK_MONOTONIC_RAW, timespec) == 0;
        } catch (Throwable cause) {
            throw new IllegalStateException("cannot call clock_gettime for clock_id=" + CLOCK_MONOTONIC_RAW, cause);
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle linkClockGettime() {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow("clock_gettime"),
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS));
    }
}
