package io.sagaledger.server.adapter;

import io.sagaledger.consensus.ConsensusClock;

/** The host's clocks. */
public final class SystemClock implements ConsensusClock {
    @Override
    public long getMonotonicNanos() {
        return System.nanoTime();
    }

    @Override
    public long getWallMillis() {
        return System.currentTimeMillis();
    }
}
