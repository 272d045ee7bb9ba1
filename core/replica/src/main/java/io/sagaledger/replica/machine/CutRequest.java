package io.sagaledger.replica.machine;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A query that several shards answer at one consistent cut. */
public interface CutRequest extends MachineRequest {
    Set<Integer> getShards(Sharding sharding);

    /** Returns whether a capture is a snapshot of the shard's tables, which keeps a copy of every page that changes. */
    default boolean capturesSnapshot() {
        return false;
    }

    /** Returns whether any message in a channel can change the result. Otherwise a capture reads no outbox. */
    default boolean dependsOnMessages() {
        return true;
    }

    /** Returns the {@link MachineProtocol#getCutKey keys} of the messages that can change the result, or null for all. */
    default long @Nullable [] getCutKeys() {
        return null;
    }

    /** Returns the heap of the fields whose size the caller chooses. */
    default long estimateHeapBytes() {
        return 0;
    }
}
