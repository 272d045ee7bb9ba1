package io.sagaledger.replica.machine;

/** What one shard knows of the generations of all shards. */
@FunctionalInterface
public interface ReconciledGenerations {
    long SUSPENDED = -1;

    /**
     * Returns the newest generation of {@code shard} whose losses this shard has reconciled, 0 if there was none, or {@link #SUSPENDED} during a
     * reconciliation. For this shard itself, it returns the present generation.
     */
    long getGeneration(int shard);
}
