package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.Delivery;
import io.sagaledger.model.Patch;
import io.sagaledger.model.ReplayGuard;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.operation.settings.AdoptRetention;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.model.operation.settings.PutRetention;
import io.sagaledger.replica.machine.FeatureLevel;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplayGuardTest {
    private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();

    private final TestCluster cluster = TestCluster.createAtLevel1();

    @BeforeEach
    void activateLatestLevel() {
        cluster.activateLevel(FeatureLevel.LATEST);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void keepsTheCreationCutoffOfARaisedKeyPeriodOnEveryShard(boolean isAdopted) {
        cluster.changeSettings(new AdoptRetention(1));
        cluster.advanceTime(100 * HOUR_MILLIS);
        var expected = new ReplayGuard(cluster.getTimeMillis() - HOUR_MILLIS / 2, 0);

        cluster.changeSettings(isAdopted ? new AdoptRetention(24) : new PutRetention(24, 24, Patch.of(null)));
        cluster.advanceTime(HOUR_MILLIS);
        cluster.changeSettings(new PutRetention(96, 96, Patch.of(null)));

        assertThat(List.of(getGuard(cluster, 0), getGuard(cluster, 1))).containsOnly(expected);
    }

    @Test
    void storesNoGuardAtLevel4() {
        TestCluster released = TestCluster.createAtLevel(FeatureLevel.LEVEL_4);
        released.changeSettings(new PutRetention(1, 0, Patch.ofAbsent()));
        released.advanceTime(100 * HOUR_MILLIS);
        released.changeSettings(new PutRetention(24, 0, Patch.ofAbsent()));

        assertThat(getGuard(released, 0)).isEqualTo(ReplayGuard.NONE);
    }

    /** A message that was accepted 11 hours before its creation time is valid again at that time. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void keepsKeysForADayAfterTheKeyPeriodIsLoweredOnlyIfABankHasABic(boolean hasBic) {
        cluster.changeSettings(new PutParticipant("bank", Patch.ofAbsent(), "secret")
                .withDelivery(
                        new Delivery.Change(null, null, null, null, null, Patch.of(hasBic ? "NORTDEFFXXX" : null))));
        cluster.createAccount(PAYER, "bank", 1_000);
        cluster.createAccount(PAYEE, null, 0);
        cluster.advanceTime(100 * HOUR_MILLIS);
        TransferId originalId = sendPayment();
        cluster.changeSettings(new PutRetention(1, 0, Patch.ofAbsent()));

        advanceLogTime(11 * HOUR_MILLIS);
        assertThat(sendPayment().equals(originalId)).isEqualTo(hasBic);

        advanceLogTime(13 * HOUR_MILLIS);
        TransferId laterId = sendPayment();
        advanceLogTime(2 * HOUR_MILLIS);
        assertThat(sendPayment()).isNotEqualTo(laterId);
    }

    private TransferId sendPayment() {
        return cluster.runSaga(createRequest("key", PAYEE, 1, false)).id();
    }

    private void advanceLogTime(long millis) {
        cluster.advanceTime(millis);
        cluster.expireSagas();
    }

    private static ReplayGuard getGuard(TestCluster source, int shard) {
        return ((Settings) source.getOwner(shard).machine.getSettings())
                .retention()
                .replayGuard();
    }
}
