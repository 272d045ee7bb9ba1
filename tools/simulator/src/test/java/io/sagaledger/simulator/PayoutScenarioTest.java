package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.NetDebitCap;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settlement;
import io.sagaledger.model.operation.cap.BookSettlement;
import io.sagaledger.model.operation.cap.PutCap;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.replica.machine.Sharding;
import io.sagaledger.simulator.cluster.SimulatedNode;
import io.sagaledger.simulator.history.Operation;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PayoutScenarioTest {
    private static final long CAP_AMOUNT = 1_000_000;

    private final Scenario scenario = new Scenario(1, Scenario.TWO_NODES_PER_SITE);

    @Test
    void refusesAPayoutThatNeedsAnUnavailableShardAfterOneTimeout() {
        Sharding sharding = scenario.cluster.getTopology().sharding();
        String bank = IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> "bank-" + number)
                .filter(name -> NetDebitCap.getPoolShard(name, sharding) == 0)
                .findFirst()
                .orElseThrow();
        scenario.executeRequest(
                "s1n1", new PutParticipant(bank, Patch.ofAbsent(), Patch.ofAbsent(), "secret", Patch.ofAbsent()));
        scenario.executeRequest("s1n1", new PutCap(bank, "EUR", CAP_AMOUNT));
        scenario.runFor(3 * SECOND);
        List<SimulatedNode> majorityOfOtherShards = scenario.getNodes("s3n2", "s4n2", "s5n2");
        majorityOfOtherShards.forEach(SimulatedNode::pauseProcess);
        var payout = new BookSettlement(bank, "payout", "EUR", Settlement.NO_WINDOW, -CAP_AMOUNT);

        Operation refused = scenario.submitRequest("s1n1", payout);
        scenario.runFor(9 * SECOND);

        assertThat(refused.isDone()).isTrue();
        assertThat(scenario.awaitError(refused)).isEqualTo(ErrorCode.NO_QUORUM);
        majorityOfOtherShards.forEach(SimulatedNode::resumeProcess);
        assertThat(scenario.executeRequest("s1n1", payout)).isInstanceOf(Response.BookedSettlement.class);
    }
}
