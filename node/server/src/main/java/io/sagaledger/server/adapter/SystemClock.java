package io.sagaledger.server.adapter;

import io.sagaledger.consensus.ConsensusClock;
import java.util.OptionalLong;

/** The host's clocks. */
public final class SystemClock implements ConsensusClock {
    private final OptionalLong previousOffsetMillis;

    public SystemClock(ClockOffsetFile offsetFile) {
        previousOffsetMillis = offsetFile.readOffset();
    }

    @Override
    public OptionalLong getPreviousOffsetMillis() {
        return previousOffsetMillis;
    }

    @Override
    public long getMonotonicNanos() {
        return System.nanoTime();
    }

    @Override
    public long getWallMillis() {
        return System.currentTimeMillis();
    }
}
