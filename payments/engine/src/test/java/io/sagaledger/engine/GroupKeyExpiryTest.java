package io.sagaledger.engine;

import static io.sagaledger.engine.GroupFixture.PAYEES;
import static io.sagaledger.engine.GroupFixture.PAYERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.Patch;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.operation.settings.PutRetention;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first leg of a group ends more than {@code key_hours} before its second one. */
class GroupKeyExpiryTest {
    private static final long[] LEGS = {PAYERS[0], PAYEES[0], 20, PAYERS[1], PAYEES[2], 10};

    private final GroupFixture fixture = new GroupFixture();
    private final TestCluster cluster = fixture.cluster;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void expiresTheKeyFromTheEndOfItsGroup(boolean hasEnded) {
        TransferId id = fixture.startGroup("key", LEGS);
        fixture.deliverUntil(() -> cluster.getAccount(PAYEES[0]).balance() > 0);
        exceedKeyHours();
        if (hasEnded) {
            fixture.awaitOutcome(id);
        }

        assertThat(fixture.runGroup("key", LEGS).id()).isEqualTo(id);
        assertThat(fixture.listBalances(PAYEES)).containsExactly(20L, 0L, 10L);

        exceedKeyHours();
        assertThat(fixture.runGroup("key", LEGS).id()).isNotEqualTo(id);
    }

    @Test
    void retainsTheHistoryOfTheFirstLegAsLongAsTheKey() {
        cluster.changeSettings(new PutRetention(24, 0, Patch.of(24)));
        long startMillis = cluster.getTimeMillis();
        TransferId id = fixture.startGroup("key", LEGS);
        fixture.deliverUntil(() -> cluster.getAccount(PAYEES[0]).balance() > 0);

        exceedKeyHours();
        assertThat(getHistoryCutoffMillis(id)).isLessThanOrEqualTo(startMillis + 1_000);
        fixture.awaitOutcome(id);
        cluster.advanceTime(Duration.ofHours(23).toMillis());
        cluster.changeOwners();
        assertThat(getHistoryCutoffMillis(id)).isLessThanOrEqualTo(startMillis + 1_000);

        cluster.advanceTime(Duration.ofHours(2).toMillis());
        cluster.changeOwners();
        assertThat(getHistoryCutoffMillis(id))
                .isEqualTo(cluster.getTimeMillis() - Duration.ofDays(1).toMillis());
    }

    private long getHistoryCutoffMillis(TransferId groupId) {
        return cluster.getOwner(groupId.shard()).machine.getHistoryCutoffMillis();
    }

    private void exceedKeyHours() {
        cluster.advanceTime(Duration.ofDays(30).toMillis());
        cluster.changeOwners();
    }
}
