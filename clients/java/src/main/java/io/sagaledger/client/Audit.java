package io.sagaledger.client;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The totals of each currency at one consistent cut. {@code losses} is present once a shard has recovered without all sites. */
public record Audit(
        Map<String, Totals> currencies,
        long inFlight,
        @Nullable Losses losses) {
    /** The {@code count} transfers of which only one side survived, and the money that they removed. A deep audit lists them. */
    public record Losses(long count, Map<String, Long> missingAmounts, List<LostTransfer> transfers, List<Gap> gaps) {}

    /** A transfer whose {@code missing} side is "debit" or "credit". An unknown payer or participant is null, and an audit has no participants. */
    public record LostTransfer(
            String id,
            String missing,
            long payee,
            String currency,
            long amount,
            String time,
            @Nullable Long payer,
            @Nullable String payerParticipant,
            @Nullable String payeeParticipant) {}

    /** A time from which {@code shard} has no write. Any that it acknowledged is lost. */
    public record Gap(int shard, String start, String end) {}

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
