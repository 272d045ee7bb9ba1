package io.sagaledger.replica;

import io.sagaledger.replica.machine.EndpointCall;
import io.sagaledger.replica.machine.MachineRequest;
import org.jspecify.annotations.Nullable;

/** Carries one worker's calls to the participants. It runs on the worker's thread. */
public interface EndpointSender {
    /** For a worker that owns no shard, or whose participants have no endpoints. */
    EndpointSender NONE = new EndpointSender() {
        @Override
        public void sendBatch(EndpointBatch batch, long nowNanos) {
            throw new IllegalStateException("this worker cannot call endpoints");
        }

        @Override
        public void flushBatches(long nowNanos) {}

        @Override
        public @Nullable MachineRequest findOfflineAnswer(EndpointCall call, long epoch, int featureLevel) {
            return null;
        }
    };

    /** Ends {@code batch} within a bounded time, possibly before it returns. */
    void sendBatch(EndpointBatch batch, long nowNanos);

    /** Follows the batches of a cycle, and runs at least every tick of the worker. */
    void flushBatches(long nowNanos);

    /** Returns what the owner logs instead of sending a new call, because its endpoint is offline, or null. */
    @Nullable
    MachineRequest findOfflineAnswer(EndpointCall call, long epoch, int featureLevel);

    /** Counts a call when it arises, whether or not it is ever delivered. */
    default void recordNewCall(EndpointCall call) {}

    /** Counts a request that the state machine has refused instead of calling {@code participantId}. */
    default void recordSkippedCall(int participantId) {}
}
