package io.sagaledger.server;

import io.sagaledger.consensus.ConsensusClock;

/** The host's clocks. */
final class SystemClock implements ConsensusClock {
    @Override
    public long getMonotonicNanos() {
        return System.nanoTime();
    }

    @Override
    public long getWallMillis() {
        return System.currentTimeMillis();
    }
}
