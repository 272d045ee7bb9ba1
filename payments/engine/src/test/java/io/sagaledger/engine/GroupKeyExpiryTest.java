package io.sagaledger.engine;

import static io.sagaledger.engine.GroupFixture.PAYEES;
import static io.sagaledger.engine.GroupFixture.PAYERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.TransferId;
import java.time.Duration;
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

    private void exceedKeyHours() {
        cluster.advanceTime(Duration.ofDays(30).toMillis());
        cluster.changeOwners();
    }
}
