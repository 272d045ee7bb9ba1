package io.sagaledger.bench.load;

/**
 * One offered rate: a warm-up and then the measured interval. Times are second indexes of the run.
 *
 * @param rate sagas per second
 * @param rampSeconds the first part of the warm-up, in which the rate rises linearly from the previous phase's
 * @param endSecond exclusive
 */
public record Phase(double rate, int startSecond, int rampSeconds, int measureSecond, int endSecond) {
    public int getDurationSeconds() {
        return endSecond - measureSecond;
    }
}
