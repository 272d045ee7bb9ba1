package io.sagaledger.replica.machine;

import org.jspecify.annotations.Nullable;

/** A local read of another shard that precedes a write. Its result only makes the write faster, so the write is correct without it. */
public interface WriteLookup {
    /** Returns whether {@code write} has a lookup, and then makes {@code read} that request, with its envelope. */
    boolean tryCreateRead(RequestRow write, Sharding sharding, RequestRow read);

    void addResult(RequestRow write, ResponseRow result);

    /**
     * Returns a write of another shard that should commit beside {@code write}, or null. It is sent when a replica admits {@code write}, so a
     * queue can neither separate the two nor refuse only {@code write}. Nobody gets its response.
     *
     * @param machine that replica's, which may lag
     */
    default @Nullable RequestRow createCompanion(RequestRow write, Sharding sharding, ReplicatedStateMachine machine) {
        return null;
    }

    /** Returns whether {@code write} cannot be routed until reads of other shards have completed it. */
    boolean needsResolution(RequestRow write);

    /** Ends {@code call} exactly once. */
    void resolveWrite(MachineRequest write, WriteCall call);
}
