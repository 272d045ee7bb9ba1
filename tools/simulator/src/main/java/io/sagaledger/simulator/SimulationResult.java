package io.sagaledger.simulator;

import io.sagaledger.simulator.runtime.TraceEvent;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one seed.
 *
 * @param digest a hash of every frame and traced event with its time; equal in every run of the seed
 * @param failure the violated invariant or the exception from production code, or null if the seed passed
 */
public record SimulationResult(
        long seed,
        long digest,
        long simulatedNanos,
        long eventCount,
        Map<TraceEvent, Long> counts,
        @Nullable Throwable failure) {}
