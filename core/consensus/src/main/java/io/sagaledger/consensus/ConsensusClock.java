package io.sagaledger.consensus;

import java.util.OptionalLong;

/** The node's clocks, supplied by the runtime or the simulator. */
public interface ConsensusClock {
    long getMonotonicNanos();

    long getWallMillis();

    /** Returns the monotonic clock minus a clock that NTP does not adjust. Only its changes have a meaning, and it is constant if unknown. */
    default long getSlewNanos() {
        return 0;
    }

    /** Returns {@link ClockStatus#confirmedOffsetMillis} of an earlier process of the node that had the same monotonic clock. */
    default OptionalLong getPreviousOffsetMillis() {
        return OptionalLong.empty();
    }
}
