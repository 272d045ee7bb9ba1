package io.sagaledger.simulator.runtime;

import static io.sagaledger.simulator.runtime.Nanos.SECOND;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Counts and optionally prints what happens, and keeps a digest by which two runs of a seed are compared. */
public final class Trace {
    private static final long DIGEST_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final Scheduler scheduler;
    private final @Nullable Consumer<String> output;
    private final Map<TraceEvent, Long> counts = new EnumMap<>(TraceEvent.class);
    private long digest;

    public Trace(Scheduler scheduler, @Nullable Consumer<String> output) {
        this.scheduler = scheduler;
        this.output = output;
    }

    public void recordEvent(TraceEvent event, Object... details) {
        counts.merge(event, 1L, Long::sum);
        updateDigest(event.ordinal());
        if (output != null) {
            String text = Arrays.stream(details).map(String::valueOf).collect(Collectors.joining(" "));
            output.accept(
                    String.format(Locale.ROOT, "%10.6f %s %s", scheduler.getNowNanos() / (double) SECOND, event, text));
        }
    }

    public void updateDigest(long value) {
        digest = (Long.rotateLeft(digest, Integer.SIZE) + value + scheduler.getNowNanos()) * DIGEST_MULTIPLIER;
    }

    public long getDigest() {
        return digest;
    }

    public long getCount(TraceEvent event) {
        return counts.getOrDefault(event, 0L);
    }

    public Map<TraceEvent, Long> getCounts() {
        return new EnumMap<>(counts);
    }
}
