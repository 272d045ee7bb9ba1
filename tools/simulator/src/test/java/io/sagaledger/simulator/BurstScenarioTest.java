package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.transfer.RejectHold;
import io.sagaledger.simulator.history.Operation;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Site 3 receives several write windows of transfers at once. Site 1 leads their shard. */
class BurstScenarioTest {
    private static final int TRANSFER_COUNT = 2_000;

    /** A worker divides 1,920 among its six replicas. */
    private static final int MIN_WINDOW = 320;

    private final Scenario scenario = new Scenario(9);
    private final long payer = scenario.createAccount(0);
    private final long payee = scenario.createAccount(1);
    private final List<Operation> burst = Stream.generate(
                    () -> scenario.submitRequest("s3n1", scenario.createTransfer(payer, payee, 1)))
            .limit(TRANSFER_COUNT)
            .toList();

    @AfterEach
    void checkHistory() {
        scenario.close();
    }

    @Test
    void completesEveryTransferAlthoughTheOwnerCrashes() {
        scenario.runFor(150 * MILLISECOND);
        scenario.getNode("s1n1").crashProcess();

        burst.forEach(scenario::awaitResponse);

        assertThat(burst).allMatch(Operation::hasResult);
        assertThat(scenario.getBalance("s3n1", payee)).isEqualTo(Scenario.OPENING_BALANCE + TRANSFER_COUNT);
    }

    @Test
    void forwardsOneWindowOfDecisions() {
        long holdPayer = scenario.createAccount(0);
        List<Operation> holds = Stream.generate(
                        () -> scenario.submitRequest("s1n1", scenario.createHold(holdPayer, payee, 1, 60_000)))
                .limit(2 * MIN_WINDOW)
                .toList();
        holds.forEach(scenario::awaitResponse);
        // The windows return to their minimum.
        scenario.runFor(10_000 * MILLISECOND);
        Stream.of("s1n1", "s2n1", "s3n1", "s5n1").forEach(node -> scenario.cutOneWay(node, "s4n1"));

        holds.forEach(
                hold -> scenario.submitRequest("s4n1", new RejectHold(((Response.Transfer) hold.getResponse()).id())));
        scenario.runFor(300 * MILLISECOND);

        assertThat(scenario.getBalance("s1n1", holdPayer)).isEqualTo(Scenario.OPENING_BALANCE - MIN_WINDOW);
    }

    @Test
    void forwardsOneWindowWithoutCommitsAndAnswersEveryRequest() {
        Stream.of("s1n1", "s2n1", "s4n1", "s5n1").forEach(node -> scenario.cutOneWay(node, "s3n1"));
        scenario.runFor(300 * MILLISECOND);

        assertThat(scenario.getBalance("s1n1", payer)).isEqualTo(Scenario.OPENING_BALANCE - MIN_WINDOW);
        assertThat(burst.stream().map(scenario::awaitError)).isSubsetOf(ErrorCode.NO_QUORUM, ErrorCode.OUTCOME_UNKNOWN);
    }
}
