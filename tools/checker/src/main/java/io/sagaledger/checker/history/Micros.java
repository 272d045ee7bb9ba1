package io.sagaledger.checker.history;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;

/** Microseconds since the Unix epoch, advanced by the monotonic clock so that the order of calls is exact. */
public final class Micros {
    public static final long PER_SECOND = 1_000_000;

    @SuppressWarnings("TimeInStaticInitializer") // Any instant serves, if ORIGIN_NANOS is read with it.
    private static final long ORIGIN_MICROS = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());

    private static final long ORIGIN_NANOS = System.nanoTime();

    private Micros() {}

    public static long readClock() {
        return ORIGIN_MICROS + TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - ORIGIN_NANOS);
    }

    /** Parses an RFC 3339 time. */
    public static long parse(String time) {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.parse(time));
    }
}
