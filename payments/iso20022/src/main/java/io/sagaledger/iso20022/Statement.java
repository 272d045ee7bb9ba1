package io.sagaledger.iso20022;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * One participant's totals in one currency and period. The counts and sums describe the entries that follow in a camt.053.
 *
 * @param accountId at most 34 characters
 * @param openingBalance in minor units; negative for a net debit
 */
public record Statement(
        String id,
        long sequenceNumber,
        Instant startTime,
        Instant endTime,
        String accountId,
        String currency,
        long openingBalance,
        Totals credits,
        Totals debits) {
    /** ISO 4217's code for no currency. It serves a period without payments, because a camt.053 needs a statement. */
    public static final String NO_CURRENCY = "XXX";

    /** {@code sum} is in minor units. */
    public record Totals(long count, long sum) {
        public static final Totals ZERO = new Totals(0, 0);

        public Totals addEntry(long minorUnits) {
            return new Totals(count + 1, Math.addExact(sum, minorUnits));
        }
    }

    /** A booked payment, or with {@code isReturn} the return of one. */
    public record Entry(
            PaymentReference payment,
            long minorUnits,
            boolean isCredit,
            boolean isReturn,
            Instant bookingTime,
            @Nullable String creditorAgentBic) {}

    public long getClosingBalance() {
        return Math.subtractExact(Math.addExact(openingBalance, credits.sum()), debits.sum());
    }
}
