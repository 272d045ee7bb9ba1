package io.sagaledger.bench.scheme;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.sagaledger.bench.cluster.OperatorApi;
import io.sagaledger.bench.metrics.ViolationLog;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** The net debit caps of one generator's banks. */
record BankCaps(SchemeConfig config, OperatorApi admin) {
    /** A cap pays a bank's debits of this period without any receipt. */
    private static final double CAP_SECONDS = 600;

    private static final double EXHAUSTED_HEADROOM_SECONDS = 1;

    /** The smallest banks pay less than once in {@link #CAP_SECONDS}. */
    private static final long MIN_CAP_AMOUNT = 100 * PaymentPlanner.MAX_AMOUNT;

    /** Sets each cap for {@code totalRate} payments per second of all generators, and uses up a part of it with a settlement. */
    void putCaps(double totalRate) throws IOException, InterruptedException {
        Map<String, JsonNode> usagesByName = admin.readCapUsages(config.currency());
        forEachOwnBank((bank, name) -> {
            double debitsPerSecond =
                    totalRate * bank.share() * (PaymentPlanner.MIN_AMOUNT + PaymentPlanner.MAX_AMOUNT) / 2;
            long capAmount = Math.max(MIN_CAP_AMOUNT, (long) (CAP_SECONDS * debitsPerSecond));
            long headroom = config.caps() == CapUsage.HALF_USED
                    ? capAmount / 2
                    : Math.max(PaymentPlanner.MAX_AMOUNT, (long) (EXHAUSTED_HEADROOM_SECONDS * debitsPerSecond));
            long exposure = usagesByName
                    .getOrDefault(name, MissingNode.getInstance())
                    .path("exposure")
                    .asLong();
            if (exposure != capAmount - headroom) {
                admin.bookSettlement(name, config.currency(), exposure - (capAmount - headroom));
            }
            admin.putCap(name, config.currency(), capAmount);
        });
    }

    void checkExposures(ViolationLog violationLog) throws IOException, InterruptedException {
        admin.readCapUsages(config.currency()).values().stream()
                .filter(usage -> usage.path("headroom").asLong() < 0)
                .forEach(usage ->
                        violationLog.addViolation("cap: expected an exposure within its amount, got " + usage));
    }

    void deleteCaps() throws IOException, InterruptedException {
        forEachOwnBank((_, name) -> admin.deleteCap(name, config.currency()));
    }

    @FunctionalInterface
    private interface BankAction {
        void applyTo(Bank bank, String participantName) throws IOException, InterruptedException;
    }

    private void forEachOwnBank(BankAction action) throws IOException, InterruptedException {
        List<Bank> banks = config.population().getOwnBanks();
        OperatorApi.callConcurrently(banks.size(), index -> {
            action.applyTo(banks.get(index), config.getParticipantName(banks.get(index)));
            return index;
        });
    }
}
