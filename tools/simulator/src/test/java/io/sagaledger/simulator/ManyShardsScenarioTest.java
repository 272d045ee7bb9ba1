package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;
import static io.sagaledger.simulator.runtime.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.TransferState;
import io.sagaledger.simulator.cluster.ClusterConfig;
import io.sagaledger.simulator.history.Operation;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** With 200 replicas, a worker and consensus run the timers of each only at every fourth tick. */
class ManyShardsScenarioTest {
    @Test
    void completesTransfersDuringAndAfterTheLossOfASite() {
        var config = new ClusterConfig(1, 200, 1, ClusterConfig.Delays.WAN, ClusterConfig.Capacities.DEFAULT);
        try (Scenario scenario = new Scenario(1, config)) {
            List<Long> accounts = IntStream.of(0, 66, 132, 195, 199)
                    .mapToObj(scenario::createAccount)
                    .toList();
            assertTransfersComplete(scenario, accounts, 500 * MILLISECOND);

            scenario.getNode("s1n1").crashProcess();
            assertTransfersComplete(scenario, accounts, 2 * SECOND);

            assertTransfersComplete(scenario, accounts, 600 * MILLISECOND);
        }
    }

    private static void assertTransfersComplete(Scenario scenario, List<Long> accounts, long timeoutNanos) {
        List<Operation> transfers = IntStream.range(0, accounts.size())
                .mapToObj(index -> scenario.submitRequest(
                        "s3n1",
                        scenario.createTransfer(accounts.get(index), accounts.get((index + 1) % accounts.size()), 1)))
                .toList();
        scenario.runUntil(() -> transfers.stream().allMatch(Operation::isDone), timeoutNanos);
        assertThat(transfers).map(Operation::getResponse).extracting("state").containsOnly(TransferState.COMPLETED);
    }
}
