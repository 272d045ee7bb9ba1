package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.assertProblem;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Response;
import org.junit.jupiter.api.Test;

/** A forced recovery loses both the debit of a payment and the claim of its transaction id. */
class MissingDebitLookupTest {
    private final RecoveryFixture fixture = new RecoveryFixture();

    @Test
    void reportsTheMissingDebitOfALostId() {
        String id = RecoveryFixture.findId(0);
        fixture.loseWrites(0, () -> fixture.startPayment(PAYER, id).awaitTransfer());
        assertThat(fixture.listLosses()).hasSize(1);

        Response response = fixture.findTransfer(id);

        assertAll(() -> assertProblem(response, ErrorCode.INVALID_STATE));
    }
}
