package io.sagaledger.replica;

/**
 * The parameters of one shard worker.
 *
 * @param processId a random number that differs for every start of the node
 * @param entryIntervalNanos the least time between two log entries of a shard
 * @param checkpointLogBytes the least log volume between two checkpoints of a shard
 * @param maxInFlightCount per shard; a part of the replica's {@link io.sagaledger.replica.machine.ShardCapacity}
 * @param minWriteWindow how many writes a replica may have outstanding at a latency of up to 1 s, if its worker has few replicas
 */
public record HostConfig(
        int node,
        int worker,
        long processId,
        long keyHashSeed,
        long entryIntervalNanos,
        long checkpointLogBytes,
        long maxInFlightCount,
        long minWriteWindow,
        FeatureLevelConfig featureLevels) {
    public static final long DEFAULT_ENTRY_INTERVAL_NANOS = 1_000_000;
    public static final long DEFAULT_CHECKPOINT_LOG_BYTES = 40L << 20;
    public static final long DEFAULT_MAX_IN_FLIGHT_COUNT = 1_000_000;
    public static final long DEFAULT_MIN_WRITE_WINDOW = 384;
}
