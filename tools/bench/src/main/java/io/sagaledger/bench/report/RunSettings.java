package io.sagaledger.bench.report;

import org.jspecify.annotations.Nullable;

/**
 * The parameters of a run, as the report states them.
 *
 * @param network null for a cluster that the generator did not start
 * @param startUnixMs the wall time at which the load was started
 * @param warmupS the time before each rate's measured interval, which its figures exclude
 */
public record RunSettings(
        String workload,
        int accounts,
        long seed,
        String protocol,
        @Nullable String network,
        boolean tls,
        int nodeCount,
        int hostCores,
        long startUnixMs,
        int warmupS,
        int durationS) {}
