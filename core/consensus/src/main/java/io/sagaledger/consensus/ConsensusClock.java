package io.sagaledger.consensus;

/** The node's clocks, supplied by the runtime or the simulator. */
public interface ConsensusClock {
    long getMonotonicNanos();

    long getWallMillis();
}
