package io.sagaledger.server.adapter;

import io.sagaledger.consensus.ConsensusClock;
import java.util.OptionalLong;

/** The host's clocks. */
public final class SystemClock implements ConsensusClock {
    private final OptionalLong previousOffsetMillis;
    private final RawMonotonicClock rawClock = new RawMonotonicClock();

    public SystemClock(OptionalLong previousOffsetMillis) {
        this.previousOffsetMillis = previousOffsetMillis;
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
    public long getSlewNanos() {
        return rawClock.measureSlewNanos();
    }

    @Override
    public long getWallMillis() {
        return System.currentTimeMillis();
    }
}
