package io.sagaledger.engine;

import static io.sagaledger.engine.RecoveryFixture.OPENING_BALANCE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A forced recovery loses the claim of a transaction id. */
class LostClaimTest {
    private static final int CLAIM_SHARD = 2;
    private static final long OTHER_PAYER = TestCluster.findAccountId(1, 100);

    private final RecoveryFixture fixture = new RecoveryFixture();
    private final TestCluster cluster = fixture.cluster;

    @Test
    @ExpectedToFail(value = "F844", withExceptions = MultipleFailuresError.class)
    void keepsTheIdOfASurvivingPayment() {
        cluster.createAccount(OTHER_PAYER, "sender", OPENING_BALANCE);
        String id = RecoveryFixture.findId(CLAIM_SHARD);
        fixture.loseWrites(CLAIM_SHARD, () -> fixture.startPayment(PAYER, id).awaitTransfer());

        Response.Transfer duplicate = fixture.startPayment(OTHER_PAYER, id).awaitTransfer();

        assertAll(() -> assertThat(duplicate.reason()).isEqualTo(Reason.DUPLICATE_TRANSACTION));
    }
}
