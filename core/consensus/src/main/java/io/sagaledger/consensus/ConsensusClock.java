package io.sagaledger.consensus;

import java.util.OptionalLong;

/** The node's clocks, supplied by the runtime or the simulator. */
public interface ConsensusClock {
    long getMonotonicNanos();

    long getWallMillis();

    /** Returns {@link ClockStatus#confirmedOffsetMillis} of an earlier process of the node that had the same monotonic clock. */
    default OptionalLong getPreviousOffsetMillis() {
        return OptionalLong.empty();
    }
}
