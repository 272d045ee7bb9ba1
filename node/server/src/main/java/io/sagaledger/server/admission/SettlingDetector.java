package io.sagaledger.server.admission;

import java.util.concurrent.TimeUnit;

/** Tells whether a node is in a state whose backlog ends by itself: a change of owner, or the first compilation of its code. */
final class SettlingDetector {
    /** How long a change of owner, or a second in which the compiler was busy for half of the time, may cause a backlog. */
    private static final long SETTLING_NANOS = 4_000_000_000L;

    /** A rising load keeps the compiler busy too, so it no longer counts after this many seconds with many transfers. */
    static final int WARM_UP_SECONDS = 30;

    private static final int MIN_WARM_UP_TRANSFERS_PER_SECOND = 500;

    private long sampleNanos;
    private long sampledCompilationMillis;
    private long sampledTransferCount;
    private int loadedSeconds;
    private long epochSum;
    private long settledNanos = Long.MIN_VALUE;

    SettlingDetector(long nowNanos) {
        sampleNanos = nowNanos;
    }

    /** All counts are totals since the start of the node. */
    boolean isSettling(long newEpochSum, long compilationMillis, long transferCount, long nowNanos) {
        boolean compiling = loadedSeconds < WARM_UP_SECONDS
                && 2 * (compilationMillis - sampledCompilationMillis) > TimeUnit.SECONDS.toMillis(1);
        if (compiling || newEpochSum != epochSum) {
            settledNanos = nowNanos + SETTLING_NANOS;
        }
        epochSum = newEpochSum;
        if (nowNanos - sampleNanos >= TimeUnit.SECONDS.toNanos(1)) {
            loadedSeconds += transferCount - sampledTransferCount >= MIN_WARM_UP_TRANSFERS_PER_SECOND ? 1 : 0;
            sampleNanos = nowNanos;
            sampledCompilationMillis = compilationMillis;
            sampledTransferCount = transferCount;
        }
        return nowNanos < settledNanos;
    }
}
