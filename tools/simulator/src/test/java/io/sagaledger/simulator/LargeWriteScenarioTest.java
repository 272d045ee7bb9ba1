package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.Metadata;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.operation.settings.CreateToken;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.simulator.cluster.ClusterConfig;
import io.sagaledger.simulator.history.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LargeWriteScenarioTest {
    /** The write window counts writes, so large ones reach the owner's limit of unapplied bytes. */
    @Test
    void refusesNoTransferOfALightParticipantWhileAnotherFillsTheOwner() {
        // The window admits the whole flood at once, as that of a node under a high load does.
        var capacities = new ClusterConfig.Capacities(1 << 20, 1 << 20, 1 << 20, 1 << 20, 10_000, 160_000);
        try (var scenario = new Scenario(3, new ClusterConfig(1, 5, 1, ClusterConfig.Delays.WAN, capacities))) {
            scenario.executeRequest("s1n1", new PutParticipant("flood", Patch.ofAbsent(), "secret"));
            var token = new CreateToken("flood", "flood-hash");
            Principal flooder =
                    token.getPrincipal(((Response.SettingsExcerpt) scenario.executeRequest("s1n1", token)).excerpt());
            long floodPayer = scenario.createAccount(0, "flood");
            long payer = scenario.createAccount(0);
            long payee = scenario.createAccount(0);
            var attributes = TransferAttributes.of(Metadata.of(Map.of("text", "x".repeat(2_000))), false);
            List<Operation> floodWrites = new ArrayList<>();
            List<Operation> transfers = new ArrayList<>();

            for (int index = 0; index < 5_000; index++) {
                var transfer = new CreateTransfer(floodPayer, "large-" + index, payee, 1, 25_000, null, false, true)
                        .withOptions(null, attributes);
                floodWrites.add(scenario.client.submitRequest(scenario.getNode("s1n1"), flooder, transfer, _ -> {}));
            }
            // These arrive before the first commit of the flood.
            for (int index = 0; index < 10; index++) {
                transfers.add(scenario.submitRequest("s1n1", scenario.createTransfer(payer, payee, 1)));
                scenario.runFor(SECOND / 500);
            }

            assertThat(floodWrites).map(scenario::awaitResponse).hasAtLeastOneElementOfType(Response.Problem.class);
            assertThat(transfers).map(scenario::awaitResponse).hasOnlyElementsOfType(Response.Transfer.class);
        }
    }
}
