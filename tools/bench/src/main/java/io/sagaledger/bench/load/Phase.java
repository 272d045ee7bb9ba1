package io.sagaledger.bench.load;

/**
 * One offered rate: a warm-up and then the measured interval. Times are second indexes of the run.
 *
 * @param rate sagas per second
 * @param rampSeconds the first part of the warm-up, in which the rate rises linearly from the previous phase's
 * @param endSecond exclusive
 * @param bursts the spacing of the arrivals in the measured interval; those of the warm-up are even
 */
public record Phase(double rate, int startSecond, int rampSeconds, int measureSecond, int endSecond, Bursts bursts) {
    public Phase(double rate, int startSecond, int rampSeconds, int measureSecond, int endSecond) {
        this(rate, startSecond, rampSeconds, measureSecond, endSecond, Bursts.NONE);
    }

    public int getDurationSeconds() {
        return endSecond - measureSecond;
    }
}
