package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;
import static io.sagaledger.simulator.runtime.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.engine.runtime.ApprovalBatch;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Response;
import io.sagaledger.model.Step;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.simulator.cluster.ApprovalEndpoint;
import io.sagaledger.simulator.history.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class PayeeApprovalScenarioTest {
    private static final long INSTANT_TIMEOUT_MILLIS = 7_000;

    private final Scenario scenario = new Scenario(3);
    private final ApprovalEndpoint endpoint = scenario.cluster.getApprovalEndpoint();

    /** One on each shard, and so with its owner in each site. */
    private List<Long> accounts;

    @BeforeEach
    void createAccounts() {
        Patch<String> url = Patch.of(ApprovalEndpoint.URL);
        accounts = IntStream.range(0, 5)
                .mapToObj(shard -> {
                    scenario.executeRequest(
                            "s1n1", new PutParticipant("bank" + shard, url, Patch.ofAbsent(), "secret", url));
                    return scenario.createAccount(shard, "bank" + shard);
                })
                .toList();
    }

    @AfterEach
    void checkHistory() {
        scenario.close();
    }

    /** Transfers start every 40 ms between all pairs of shards, so the crash finds some at each step. */
    @ParameterizedTest
    @ValueSource(strings = {"s1n1", "s2n1", "s3n1", "s4n1", "s5n1"})
    void completesWithinSevenSecondsWhenASiteDies(String crashedNode) {
        String gateway = crashedNode.equals("s5n1") ? "s1n1" : "s5n1";
        List<Operation> attempts = new ArrayList<>();
        for (int round = 0; round < 25; round++) {
            for (long payer : accounts) {
                accounts.stream()
                        .filter(payee -> payee != payer)
                        .forEach(payee -> attempts.add(scenario.submitRequest(
                                gateway,
                                new CreateTransfer(
                                        payer,
                                        "key" + attempts.size(),
                                        payee,
                                        1,
                                        INSTANT_TIMEOUT_MILLIS,
                                        null,
                                        false,
                                        true))));
            }
            scenario.runFor(40 * MILLISECOND);
        }

        scenario.getNode(crashedNode).crashProcess();
        scenario.runUntil(() -> attempts.stream().allMatch(Operation::isDone), 6 * SECOND);

        assertThat(attempts)
                .map(Operation::getResponse)
                .allSatisfy(response -> assertThat(response)
                        .isInstanceOfSatisfying(
                                Response.Transfer.class,
                                transfer -> assertThat(transfer.steps())
                                        .map(Step::name)
                                        .contains(Step.Name.APPROVE, Step.Name.PAYEE_APPROVE, Step.Name.SETTLE)));
    }

    @ParameterizedTest
    @EnumSource(ApprovalRole.class)
    void discardsTheApprovalThatAZombieOwnerReceived(ApprovalRole role) {
        endpoint.setPolicy(line -> line.epoch() > 1 && line.task().role() == role
                ? ApprovalBatch.Verdict.DECLINED
                : ApprovalBatch.Verdict.APPROVED);
        CreateTransfer transfer = scenario.createTransfer(accounts.get(0), accounts.get(1), 30);
        scenario.submitRequest("s1n1", transfer);
        scenario.runUntil(
                () -> endpoint.getCalls().stream().anyMatch(line -> line.task().role() == role), 2 * SECOND);

        scenario.getNode("s1n1").pauseProcess();
        scenario.runFor(10 * SECOND);
        scenario.getNode("s1n1").resumeProcess();

        assertThat(scenario.executeTransfer("s1n1", transfer).reason()).isEqualTo(role.getDeclineReason());
        assertThat(scenario.getBalance("s1n1", accounts.get(1))).isEqualTo(Scenario.OPENING_BALANCE);
    }
}
