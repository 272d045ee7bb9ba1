package io.sagaledger.replica.machine;

import io.sagaledger.codec.ByteWriter;

/** A request to the state machine, as far as routing, admission and deduplication must know it. */
public interface MachineRequest {
    long NOT_FENCED = Long.MAX_VALUE;

    WorkClass getWorkClass();

    Idempotency getIdempotency();

    /** Returns the lowest {@link FeatureLevel} at which every node can decode this request. */
    default int getMinFeatureLevel() {
        return FeatureLevel.LEVEL_1;
    }

    /** Returns the size of a write, in multiples of the smallest one. */
    default int getWeight() {
        return 1;
    }

    /** Returns the log time from which an update is refused, as it is after an update with a later deadline, or {@link #NOT_FENCED}. */
    default long getFenceDeadlineMillis() {
        return NOT_FENCED;
    }

    /** Returns whether a read must reflect every previously acknowledged write. */
    default boolean confirmed() {
        return true;
    }

    /** Returns whether a replica without a quorum must refuse this read, although it need not be {@link #confirmed}. */
    default boolean needsQuorum() {
        return false;
    }

    /** Returns the time that the log must have reached for a confirmed read at the cluster time {@code nowMillis}. It exceeds that by a few seconds at most. */
    default long getMinLogTimeMillis(long nowMillis) {
        return 0;
    }

    /** Returns the shard that executes this request, which may not exist if the client named it. */
    int getShard(Sharding sharding);

    /** Writes the type code, the length and the fields. */
    void writeTo(ByteWriter writer);
}
