package io.sagaledger.simulator.cluster;

import static io.sagaledger.simulator.runtime.Nanos.MICROSECOND;
import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.replica.HostConfig;
import io.sagaledger.simulator.runtime.Randoms;
import java.util.SplittableRandom;

/**
 * The shape, speed and limits of a simulated cluster.
 *
 * @param shardCount the number of account shards
 */
public record ClusterConfig(int nodesPerSite, int shardCount, int workerCount, Delays delays, Capacities capacities) {
    /** Five nodes on a WAN, with one shard led by each. */
    public static final ClusterConfig DEFAULT = new ClusterConfig(1, 5, 1, Delays.WAN, Capacities.DEFAULT);

    /**
     * Typical delays.
     *
     * @param maxSiteNanos the one-way delay between the two most distant sites
     * @param queueNanos how long an input waits for its thread
     * @param diskNanos how long a storage task takes
     * @param batchNanos the least time between two log entries of a shard
     */
    public record Delays(long maxSiteNanos, long queueNanos, long diskNanos, long batchNanos) {
        public static final Delays WAN =
                new Delays(80 * MILLISECOND, 200 * MICROSECOND, MILLISECOND, HostConfig.DEFAULT_ENTRY_INTERVAL_NANOS);

        static Delays createRandom(SplittableRandom random) {
            return new Delays(
                    random.nextBoolean()
                            ? WAN.maxSiteNanos
                            : Randoms.generateLogUniform(random, MILLISECOND, WAN.maxSiteNanos),
                    Randoms.generateLogUniform(random, 50 * MICROSECOND, 3 * MILLISECOND),
                    Randoms.generateLogUniform(random, 200 * MICROSECOND, 10 * MILLISECOND),
                    Randoms.generateLogUniform(random, MILLISECOND, 30 * MILLISECOND));
        }
    }

    /** The limits of {@link HostConfig} and {@link ConsensusConfig}, small enough for a short run to reach them. */
    public record Capacities(
            long checkpointLogBytes,
            long retainedLogBytes,
            long unappliedBytes,
            long windowBytes,
            long maxInFlightSagas,
            long minWriteWindow) {
        public static final Capacities DEFAULT =
                new Capacities(4096, 4096, 1 << 20, 1 << 20, 10_000, HostConfig.DEFAULT_MIN_WRITE_WINDOW);

        static Capacities createRandom(SplittableRandom random) {
            return new Capacities(
                    Randoms.generateLogUniform(random, 256, 32_768),
                    Randoms.generateLogUniform(random, 64, 65_536),
                    Randoms.generateLogUniform(random, 256, 1 << 20),
                    Randoms.generateLogUniform(random, 4096, 1 << 20),
                    Randoms.generateLogUniform(random, 3, 1000),
                    Randoms.generateLogUniform(random, 1, 16));
        }
    }

    public static ClusterConfig createRandom(SplittableRandom random) {
        return new ClusterConfig(
                random.nextInt(1, 3),
                random.nextInt(2, 11),
                random.nextInt(1, 3),
                Delays.createRandom(random),
                Capacities.createRandom(random));
    }

    public int getNodeCount() {
        return nodesPerSite * NodeIds.SITE_COUNT;
    }
}
