package io.sagaledger.bench.check;

/** The generator's own implementation of the fee rule. */
public record FeeSchedule(long fixed, long basisPoints) {
    /** The fees that every generated workload sets. */
    public static final FeeSchedule OF_WORKLOADS = new FeeSchedule(2, 25);

    private static final long BASIS_POINTS_PER_UNIT = 10_000;

    /** Rounds half up. */
    public long computeFee(long amount) {
        return fixed + (amount * basisPoints + BASIS_POINTS_PER_UNIT / 2) / BASIS_POINTS_PER_UNIT;
    }
}
