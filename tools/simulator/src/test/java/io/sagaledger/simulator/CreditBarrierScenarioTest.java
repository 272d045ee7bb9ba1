package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;
import static io.sagaledger.simulator.runtime.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.ParticipantControls;
import io.sagaledger.model.ParticipantStatus;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.FindPayee;
import io.sagaledger.simulator.cluster.ApprovalEndpoint;
import io.sagaledger.simulator.history.HistoryChecker;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The payer's shard, the payee's shard and the control shard have three different workers, which random runs seldom have. */
class CreditBarrierScenarioTest {
    private static final int PAYER_SHARD = 0;
    private static final int PAYEE_SHARD = 5;
    private static final String BANK = "bank";

    private final Scenario scenario = new Scenario(3, Scenario.TWO_NODES_PER_SITE);
    private long payer;
    private long payee;
    private CreateTransfer transfer;

    @BeforeEach
    void attestPayee() {
        scenario.executeRequest("s1n1", new PutParticipant(BANK, Patch.ofAbsent(), "secret"));
        payer = scenario.createAccount(PAYER_SHARD);
        payee = scenario.createAccount(PAYEE_SHARD, BANK);
        scenario.runFor(SECOND);
        transfer = scenario.createTransfer(payer, payee, 1)
                .withAttestation((Response.Attestation) scenario.executeRequest("s1n2", new FindPayee(payee)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"closure", "suspension", "credit_approval"})
    void answersARestrictionOnlyAfterACreditInAStalledChannel(String restriction) {
        scenario.cluster.getChannelStalls().stallChannel(PAYER_SHARD, PAYEE_SHARD, 3 * SECOND);
        scenario.submitRequest("s1n1", transfer);
        scenario.runFor(300 * MILLISECOND);
        assertThat(scenario.getBalance("s1n2", payee)).isEqualTo(Scenario.OPENING_BALANCE);

        assertThat(scenario.executeRequest("s1n2", createRestriction(restriction))
                        .isProblem())
                .isFalse();

        assertThat(scenario.getBalance("s1n2", payee)).isEqualTo(Scenario.OPENING_BALANCE + 1);
        scenario.close();
    }

    @Test
    void refusesAnOldAttestationAfterOnlyThePayersShardHasLostTheBarrier() {
        Runnable reconnect = scenario.isolateNodes("s3n1", "s4n1");
        scenario.executeRequest("s1n2", createRestriction("closure"));
        scenario.forceRecoveryWithout(reconnect, "s1n1", "s2n1");
        scenario.healCluster();

        assertThat(scenario.executeTransfer("s3n1", transfer).reason()).isEqualTo(Reason.PAYEE_CLOSED);
        assertThat(scenario.getBalance("s3n1", payer)).isEqualTo(Scenario.OPENING_BALANCE);
        new HistoryChecker(scenario.cluster, scenario.client).checkLosses();
    }

    private Request createRestriction(String restriction) {
        if (restriction.equals("closure")) {
            return new UpdateAccount(payee, AccountStatus.CLOSED, null);
        }
        boolean suspends = restriction.equals("suspension");
        return new PutParticipant(
                BANK,
                Patch.ofAbsent(),
                Patch.ofAbsent(),
                "secret",
                suspends ? Patch.ofAbsent() : Patch.of(ApprovalEndpoint.URL),
                new ParticipantControls.Change(suspends ? ParticipantStatus.SUSPENDED : null, null));
    }
}
