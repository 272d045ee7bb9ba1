package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.AliasHash;
import io.sagaledger.model.AliasType;
import io.sagaledger.model.PartyAliases;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.alias.CreateAlias;
import io.sagaledger.model.operation.cluster.FencedWrite;
import io.sagaledger.model.operation.cluster.GetAudit;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.FindPayee;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.simulator.history.Operation;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A write that uses the result of a read of another shard belongs to no cut that precedes that read. In each test the other shard has passed
 * an audit's cut, and the proposal of that cut to the payer's shard is lost. The two shards are on different nodes.
 */
class CutOrderScenarioTest {
    private static final int OTHER_SHARD = 6;
    private static final long HOLD_TIMEOUT_MILLIS = 5_000;

    private final Scenario scenario = new Scenario(4, Scenario.TWO_NODES_PER_SITE);
    private final long payer = scenario.createAccount(0);
    private final long localPayee = scenario.createAccount(0);
    private Runnable reconnect;
    private Operation audit;

    @BeforeEach
    void startCutThatMissesThePayersShard() {
        scenario.runFor(2_000 * MILLISECOND);
        reconnect = scenario.cutOneWay("s4n1", "s1n1");
        audit = scenario.submitRequest("s4n1", new GetAudit(false));
        scenario.runFor(400 * MILLISECOND);
    }

    @AfterEach
    void checkHistory() {
        scenario.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"s1n1", "s1n2", "s2n1", "s3n2"})
    void excludesAHoldForAPayeeThatWasCreatedAfterTheCut(String node) {
        long payee = scenario.createAccount(OTHER_SHARD);
        scenario.runFor(100 * MILLISECOND);
        var attestation = (Response.Attestation) scenario.executeRequest(node, new FindPayee(payee));
        assertThat(attestation.isPresent()).isTrue();

        assertCutExcludes(
                node, scenario.createHold(payer, payee, 5, HOLD_TIMEOUT_MILLIS).withAttestation(attestation));
    }

    @ParameterizedTest
    @ValueSource(strings = {"s1n1", "s3n2"})
    void excludesAHoldForAnAliasThatWasCreatedAfterTheCut(String node) {
        AliasHash alias = LongStream.iterate(1, bits -> bits + 1)
                .mapToObj(bits -> AliasHash.of(AliasType.IBAN, bits * 0x9E3779B97F4A7C15L, bits))
                .filter(hash -> hash.getShard(scenario.cluster.getTopology().sharding()) == OTHER_SHARD)
                .findFirst()
                .orElseThrow();
        scenario.executeRequest(
                "s2n2",
                new FencedWrite(
                        new CreateAlias(alias, localPayee, Principal.OPERATOR.participantId()),
                        scenario.cluster.getScheduler().getWallMillis() + FencedWrite.TIMEOUT_MILLIS,
                        "alias"));

        assertCutExcludes(
                node,
                scenario.createHold(payer, 0, 5, HOLD_TIMEOUT_MILLIS)
                        .withOptions(null, TransferAttributes.NONE.withAliases(new PartyAliases(null, alias))));
    }

    private void assertCutExcludes(String node, CreateTransfer hold) {
        assertThat(audit.isDone()).isFalse();
        assertThat(scenario.executeTransfer(node, hold).state()).isEqualTo(TransferState.HELD);
        reconnect.run();

        assertThat(((Response.Audit) scenario.awaitResponse(audit)).currencies().get("EUR"))
                .isEqualTo(new Response.Audit.Totals(2 * Scenario.OPENING_BALANCE, 2 * Scenario.OPENING_BALANCE, 0));
    }
}
