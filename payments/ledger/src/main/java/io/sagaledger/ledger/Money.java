package io.sagaledger.ledger;

import io.sagaledger.model.Settings;

/** Arithmetic on amounts in minor units. */
public final class Money {
    /** The greatest amount, and the cap on a currency's total issued: the greatest integer that is safe in JSON. */
    public static final long MAX_AMOUNT = (1L << 53) - 1;

    private static final int BASIS_POINTS_PER_UNIT = Settings.FeeSchedule.BASIS_POINTS_PER_UNIT;

    private Money() {}

    /** Returns the fixed fee plus the proportional fee on {@code amount}, rounded half up. */
    public static long calculateFee(Settings.FeeSchedule schedule, long amount) {
        // The product of amount and basisPoints can exceed 2^63, so quotient and remainder are multiplied separately.
        long quotient = amount / BASIS_POINTS_PER_UNIT;
        long remainder = amount % BASIS_POINTS_PER_UNIT;
        return schedule.fixed()
                + quotient * schedule.basisPoints()
                + (remainder * schedule.basisPoints() + BASIS_POINTS_PER_UNIT / 2) / BASIS_POINTS_PER_UNIT;
    }
}
