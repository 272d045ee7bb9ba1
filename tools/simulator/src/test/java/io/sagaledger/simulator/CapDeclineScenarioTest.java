package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;

import io.sagaledger.model.Patch;
import io.sagaledger.model.Settlement;
import io.sagaledger.model.operation.cap.BookSettlement;
import io.sagaledger.model.operation.cap.PutCap;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.simulator.history.Operation;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CapDeclineScenarioTest {
    private static final int SHARD_COUNT = 5;
    private static final long AMOUNT = 50;

    /** Closing the scenario judges each decline. Every third debit exceeds the headroom. */
    @Test
    void declinesOnlyWhatExceedsTheAcknowledgedReceipts() {
        try (Scenario scenario = new Scenario(3)) {
            for (String name : List.of("bank", "shop")) {
                scenario.executeRequest("s1n1", new PutParticipant(name, Patch.ofAbsent(), "secret"));
            }
            scenario.executeRequest("s1n1", new PutCap("bank", "EUR", 0L));
            List<Long> bankAccounts = createAccounts(scenario, "bank");
            List<Long> shopAccounts = createAccounts(scenario, "shop");
            long headroom = 0;
            for (int round = 0; round < 30; round++) {
                String node = "s" + (1 + round / 6) + "n1";
                int shard = round % SHARD_COUNT;
                Operation first = scenario.submitRequest(
                        node, scenario.createTransfer(shopAccounts.get(shard), bankAccounts.get(shard), AMOUNT));
                scenario.runFor(50 * MILLISECOND);
                scenario.executeTransfer(
                        node, scenario.createTransfer(shopAccounts.get(shard), bankAccounts.get(shard), AMOUNT));
                scenario.awaitResponse(first);
                headroom += 2 * AMOUNT;
                long amount = round % 3 == 2 ? headroom + 1 : headroom;

                scenario.executeRequest(
                        node,
                        round % 2 == 0
                                ? scenario.createTransfer(
                                        bankAccounts.get((shard + 1) % SHARD_COUNT), shopAccounts.getFirst(), amount)
                                : new BookSettlement("bank", "payout-" + round, "EUR", Settlement.NO_WINDOW, -amount));
                headroom = amount > headroom ? headroom : 0;
            }
        }
    }

    private static List<Long> createAccounts(Scenario scenario, String participant) {
        return IntStream.range(0, SHARD_COUNT)
                .mapToObj(shard -> scenario.createAccount(shard, participant))
                .toList();
    }
}
