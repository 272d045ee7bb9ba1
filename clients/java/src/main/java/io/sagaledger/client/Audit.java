package io.sagaledger.client;

import java.util.Map;

/** The totals of each currency at one consistent cut. */
public record Audit(Map<String, Totals> currencies, long inFlight) {
    public record Totals(long issued, long balances, long openHolds) {
        /** Returns 0 if money is conserved. */
        public long computeDifference() {
            return balances + openHolds - issued;
        }
    }

    public boolean conservesMoney() {
        return currencies.values().stream().allMatch(totals -> totals.computeDifference() == 0);
    }
}
