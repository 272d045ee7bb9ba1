package io.sagaledger.replica.machine;

import io.sagaledger.codec.ByteWriter;

/** The result of a {@link MachineRequest}. */
public interface MachineResponse {
    /** Returns whether the request was refused, so that this attempt had no effect. */
    boolean isProblem();

    /** Returns whether the request's idempotency key belongs to a different request, which also rules out its earlier attempts. */
    default boolean isKeyReused() {
        return false;
    }

    /** Returns whether this is a problem whose shard has found that no attempt of the request had or can have an effect. */
    default boolean isDefinitive() {
        return false;
    }

    /** Writes the type code, the length and the fields. */
    void writeTo(ByteWriter writer);

    /** Returns whether this part of a cut needs a {@link ReplicatedStateMachine#captureCutSupplement supplement}. */
    default boolean needsSupplement() {
        return false;
    }

    /** Returns the heap of the fields whose size the caller of a {@link CutRequest} chooses. */
    default long estimateHeapBytes() {
        return 0;
    }
}
