package io.sagaledger.replica.routing;

import java.util.function.Consumer;

/** The replicas on the worker of a {@link Router}. */
public interface LocalReplicas {
    /** Executes {@code call}, or fails it if the worker has no serving replica of {@code shard}. */
    void executeCall(int shard, Call call, Consumer<Reply> callback);

    /** Returns false if this node knows that it is cut off from the majority. */
    boolean hasQuorum();

    /** Returns whether a replica serves, which shows that this node reaches a majority. */
    boolean hasServingReplica();

    /** Returns whether the worker has replicas, and each of them is degraded or in a worse state. */
    boolean isDegraded();
}
