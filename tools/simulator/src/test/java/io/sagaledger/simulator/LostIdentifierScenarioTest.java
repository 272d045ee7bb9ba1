package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.Patch;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.operation.settings.CreateToken;
import io.sagaledger.model.operation.settings.GetSettings;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.simulator.cluster.ClusterConfig;
import org.junit.jupiter.api.Test;

/** Every shard loses entries, so none of them remembers what those entries issued. */
class LostIdentifierScenarioTest {
    private final Scenario scenario =
            new Scenario(3, new ClusterConfig(1, 5, 2, ClusterConfig.Delays.WAN, ClusterConfig.Capacities.DEFAULT));

    @Test
    void issuesNoIdAndNoSettingsVersionAgain() {
        long payer = scenario.createAccount(0);
        long payee = scenario.createAccount(1);
        scenario.runFor(SECOND);
        Runnable reconnect = scenario.isolateNodes("s3n1", "s4n1");
        Principal lostToken = createParticipant("s1n1", "lost");
        long lostSequence = scenario.executeTransfer("s1n1", scenario.createTransfer(payer, payee, 1))
                .id()
                .sequence();
        long cachedVersion = readSettings("s1n1", 0).version();

        forceRecovery(reconnect);

        assertThat(readSettings("s3n1", cachedVersion).version())
                .as("the refresh of a returning gateway")
                .isGreaterThan(cachedVersion);
        Principal newToken = createParticipant("s3n1", "new");
        assertThat(newToken.participantId()).isNotEqualTo(lostToken.participantId());
        assertThat(newToken.tokenId()).isNotEqualTo(lostToken.tokenId());
        assertThat(scenario.executeTransfer("s3n1", scenario.createTransfer(payer, payee, 1))
                        .id()
                        .sequence())
                .isGreaterThan(lostSequence);
    }

    private void forceRecovery(Runnable reconnect) {
        scenario.forceRecoveryWithout(reconnect, "s1n1", "s2n1");
        scenario.runFor(10 * SECOND);
    }

    private Principal createParticipant(String node, String name) {
        scenario.executeRequest(node, new PutParticipant(name, Patch.ofAbsent(), "secret"));
        var request = new CreateToken(name, name + "-hash");
        return request.getPrincipal(((Response.SettingsExcerpt) scenario.executeRequest(node, request)).excerpt());
    }

    private Settings readSettings(String node, long knownVersion) {
        return ((Response.CurrentSettings) scenario.executeRequest(node, new GetSettings(true, knownVersion)))
                .settings();
    }
}
