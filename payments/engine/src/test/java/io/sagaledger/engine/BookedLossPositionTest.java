package io.sagaledger.engine;

import static io.sagaledger.engine.RecoveryFixture.AMOUNT;
import static io.sagaledger.engine.RecoveryFixture.OPENING_BALANCE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.sagaledger.model.PositionTable;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** The positions count the money that the booking of a loss moves between participants. */
class BookedLossPositionTest {
    private static final long LOST_PAYEE = TestCluster.findAccountId(1, 100);

    private final RecoveryFixture fixture = new RecoveryFixture();
    private final TestCluster cluster = fixture.cluster;

    @Test
    @ExpectedToFail(value = "F847", withExceptions = MultipleFailuresError.class)
    void reversesAPaymentWhoseCreditIsReturned() {
        fixture.loseWrites(1, () -> {
            cluster.createAccount(LOST_PAYEE, "receiver", 0);
            cluster.runSaga(createRequest("key", LOST_PAYEE, AMOUNT, false));
        });
        fixture.bookLoss(0);
        cluster.assertBalances(PAYER, OPENING_BALANCE, 0);

        List<PositionTable.CountedPosition> positions =
                new WindowFixture(cluster).closeWindow(1).listPositions();

        assertAll(() -> assertThat(positions)
                .map(PositionTable.CountedPosition::position)
                .allMatch(position -> position.sent().equals(position.received())));
    }
}
