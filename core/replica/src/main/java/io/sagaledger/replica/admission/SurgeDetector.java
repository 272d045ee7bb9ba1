package io.sagaledger.replica.admission;

import com.carrotsearch.hppc.IntObjectHashMap;

/** Detects a sudden rise of the writes that a participant offers to one worker. The backlog of a stall is none, because no more is offered. */
public final class SurgeDetector {
    /** Exceeds the variation of an even load. */
    static final double MIN_EXCESS_FACTOR = 1.4;

    /** After about this many writes the JVM has compiled their path. */
    private static final long WARM_UP_WRITE_COUNT = 200_000;

    private static final long INTERVAL_NANOS = 100_000_000;
    private static final double RECENT_TIME_CONSTANT_NANOS = 0.3e9;
    private static final double AVERAGE_TIME_CONSTANT_NANOS = 20e9;

    private static final class Rates {
        long intervalStartNanos;
        int count;
        double recentPerNano;
        double averagePerNano;

        Rates(long nowNanos) {
            intervalStartNanos = nowNanos;
        }

        boolean isSurging() {
            return recentPerNano > MIN_EXCESS_FACTOR * averagePerNano;
        }
    }

    private final IntObjectHashMap<Rates> ratesByParticipantId = new IntObjectHashMap<>();
    private long totalCount;

    /** Counts an offered write, and returns {@link #isSurging}. */
    boolean countWrite(int participantId, long nowNanos) {
        Rates rates = ratesByParticipantId.get(participantId);
        if (rates == null) {
            rates = new Rates(nowNanos);
            ratesByParticipantId.put(participantId, rates);
        }
        long elapsedNanos = nowNanos - rates.intervalStartNanos;
        if (elapsedNanos >= INTERVAL_NANOS) {
            double perNano = (double) rates.count / elapsedNanos;
            rates.recentPerNano +=
                    (perNano - rates.recentPerNano) * Math.min(1, elapsedNanos / RECENT_TIME_CONSTANT_NANOS);
            rates.averagePerNano +=
                    (perNano - rates.averagePerNano) * Math.min(1, elapsedNanos / AVERAGE_TIME_CONSTANT_NANOS);
            rates.intervalStartNanos = nowNanos;
            rates.count = 0;
        }
        rates.count++;
        totalCount++;
        return rates.isSurging();
    }

    /** The backlog of a cold worker ends by itself. */
    boolean isWorkerCold() {
        return totalCount < WARM_UP_WRITE_COUNT;
    }

    boolean isSurging(int participantId) {
        Rates rates = ratesByParticipantId.get(participantId);
        return rates != null && rates.isSurging();
    }
}
