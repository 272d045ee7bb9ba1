package io.sagaledger.replica.routing;

import io.sagaledger.replica.machine.RequestRow;
import io.sagaledger.replica.worker.WorkerCondition;
import java.util.function.Consumer;

/** The replicas on the worker of a {@link Router}. */
public interface LocalReplicas {
    /** Executes {@code call}, or fails it if the worker has no serving replica of {@code shard}. */
    void executeCall(int shard, Call call, Consumer<Reply> callback);

    /** Like {@link #executeCall}, but replies to an address of the {@link ReplyDispatcher}. */
    void executeRequest(RequestRow request, int sink, long callId);

    /** Returns false if this node knows that it is cut off from the majority. */
    boolean hasQuorum();

    /** Returns whether a replica serves, which shows that this node reaches a majority. */
    boolean hasServingReplica();

    WorkerCondition getCondition();
}
