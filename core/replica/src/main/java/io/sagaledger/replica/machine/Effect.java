package io.sagaledger.replica.machine;

import io.sagaledger.codec.ByteWriter;
import java.util.function.Supplier;

/** An output of a {@link ReplicatedStateMachine}. The consumer does not call back into the machine. */
public sealed interface Effect {
    /** A message for the exactly-once FIFO channel to another shard. {@code message} encodes {@code decoded}, and both are valid until the consumer returns. */
    record SendMessage(int destinationShard, ByteWriter message, MachineMessage decoded) implements Effect {}

    /** A call that the shard's owner must make. {@code call} is valid until the consumer returns, and is lazy because other replicas ignore it. */
    record CallEndpoint(Supplier<? extends EndpointCall> call) implements Effect {}

    /** A request to a participant that the machine has refused itself, because the participant is away. Only statistics depend on it. */
    record SkipEndpointCall(int participantId) implements Effect {}

    /**
     * A change for the results that are {@link ApplyResult.Pending} on {@code waitKey}. {@code response} is valid until the consumer
     * returns, and is lazy because most replicas have no waiter.
     */
    record NotifyWaiter(long waitKey, Supplier<? extends MachineResponse> response) implements Effect {}

    /** Like {@link NotifyWaiter}, for a frequent change whose response is a row. It also answers {@link ApplyResult.AwaitingState}. */
    non-sealed interface StateChange extends Effect {
        long getWaitKey();

        /** Returns the new state, from 0 to 31. */
        int getStateCode();

        void writeResponse(ResponseRow target);
    }
}
