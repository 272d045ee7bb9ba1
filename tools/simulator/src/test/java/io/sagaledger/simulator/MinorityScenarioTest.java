package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.simulator.cluster.ClusterConfig;
import io.sagaledger.simulator.history.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MinorityScenarioTest {
    private static final int SHARD_COUNT = 6;

    /** Node 2 of each site hosts only shard 5, which s1 leads, and the control shard, which s2 leads. Its other workers have no replica. */
    @ParameterizedTest
    @CsvSource({"2, s1, s3", "2, s3, s5", "4, s3, s5"})
    void forwardsNoWriteThreeSecondsAfterTwoSitesAreCutOffTogether(
            int workerCount, String firstSite, String secondSite) {
        var config = new ClusterConfig(
                2, SHARD_COUNT, workerCount, ClusterConfig.Delays.WAN, ClusterConfig.Capacities.DEFAULT);
        try (var scenario = new Scenario(1, config)) {
            List<Long> accounts = IntStream.range(0, SHARD_COUNT)
                    .mapToObj(scenario::createAccount)
                    .toList();
            String[] nodes = {firstSite + "n1", firstSite + "n2", secondSite + "n1", secondSite + "n2"};
            scenario.runFor(SECOND);
            scenario.isolateNodes(nodes);
            scenario.runFor(3 * SECOND);

            List<Operation> deposits = new ArrayList<>();
            for (String node : nodes) {
                accounts.forEach(account -> deposits.add(scenario.submitRequest(node, new Deposit(account, node, 1))));
            }

            assertThat(deposits).map(scenario::awaitError).containsOnly(ErrorCode.NO_QUORUM);
        }
    }
}
