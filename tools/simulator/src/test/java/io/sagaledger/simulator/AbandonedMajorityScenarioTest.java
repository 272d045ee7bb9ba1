package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;
import static io.sagaledger.simulator.runtime.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.model.Response;
import io.sagaledger.simulator.cluster.ClusterConfig;
import io.sagaledger.simulator.cluster.SimulatedNode;
import io.sagaledger.simulator.history.Operation;
import io.sagaledger.simulator.runtime.InvariantViolationException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A forced recovery loses the move of shard 0 to s3n2, so the nodes that it omits are a majority of that shard. */
class AbandonedMajorityScenarioTest {
    private final Scenario scenario =
            new Scenario(1, new ClusterConfig(2, 2, 1, ClusterConfig.Delays.WAN, ClusterConfig.Capacities.DEFAULT));
    private final long payer = scenario.createAccount(0);
    private final long payee = scenario.createAccount(0);
    private final List<SimulatedNode> omitted = scenario.getNodes("s1n1", "s2n1", "s3n2");

    AbandonedMajorityScenarioTest() {
        scenario.getNode("s1n1").findProcess().changePlacement(agent -> agent.startMove(0, NodeIds.parse("s3n2")));
        scenario.runFor(SECOND);
        scenario.cluster.awaitServing();
        scenario.cluster.getNodes().forEach(SimulatedNode::crashProcess);
        scenario.cluster.allowLostEntries();
        scenario.runFor(SECOND);
        for (SimulatedNode node : scenario.getNodes("s3n1", "s4n1", "s5n1")) {
            node.wipeDisk();
            node.startProcess();
        }
        scenario.runFor(6 * SECOND);
        scenario.forceRecovery("s3n1");
        scenario.runFor(5 * SECOND);
    }

    @Test
    void stopsOmittedNodesThatReturnTogether() {
        assertThat(acceptsPaymentAfterReturn()).isFalse();
        assertThat(omitted)
                .noneMatch(node -> node.findProcess().listSetAsideDirectories().isEmpty());
    }

    @Test
    @ExpectedToFail(value = "F263", withExceptions = MultipleFailuresError.class)
    void commitsNothingAtOmittedNodesThatAreCutOff() {
        scenario.getNodes("s3n1", "s4n1", "s5n1").forEach(SimulatedNode::crashProcess);
        scenario.runFor(SECOND);

        boolean committed = commitsAfterReturn();

        assertAll(() -> assertThat(committed).isFalse());
    }

    /** The checker can report an entry of the abandoned ledger before the payment has its result. */
    private boolean commitsAfterReturn() {
        try {
            return acceptsPaymentAfterReturn();
        } catch (InvariantViolationException _) {
            return true;
        }
    }

    private boolean acceptsPaymentAfterReturn() {
        omitted.forEach(SimulatedNode::startProcess);
        List<Operation> payments = new ArrayList<>();
        for (int attempt = 0; attempt < 60; attempt++) {
            scenario.runFor(50 * MILLISECOND);
            payments.add(scenario.submitRequest("s1n1", scenario.createTransfer(payer, payee, 1)));
        }
        scenario.runFor(5 * SECOND);
        // The recovered ledger has neither account.
        return payments.stream().anyMatch(payment -> payment.getResponse() instanceof Response.Transfer);
    }
}
