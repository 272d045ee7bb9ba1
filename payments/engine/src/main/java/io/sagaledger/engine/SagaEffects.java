package io.sagaledger.engine;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.Response;
import java.util.function.Supplier;

/** The outputs of a {@link SagaMachine}. Implementations do not call back into the machine. */
public interface SagaEffects {
    /** Copies a message into the exactly-once FIFO channel to another shard. */
    void sendMessage(int destinationShard, ByteWriter message);

    /** Returns whether a client of this replica waits for the saga, so that other replicas build no view of it. */
    boolean isWatched(long sequence);

    /** Reports a state change of a watched saga. */
    void onTransferChanged(Response.Transfer transfer);

    default void notifyWaiters(long sequence, Supplier<Response.Transfer> transfer) {
        if (isWatched(sequence)) {
            onTransferChanged(transfer.get());
        }
    }

    /** Returns whether this replica calls approval endpoints. */
    boolean isOwner();

    /** Reports a new task if {@link #isOwner()}. */
    void onApprovalTask(ApprovalTask task);
}
