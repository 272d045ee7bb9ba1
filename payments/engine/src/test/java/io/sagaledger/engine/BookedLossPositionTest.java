package io.sagaledger.engine;

import static io.sagaledger.engine.RecoveryFixture.AMOUNT;
import static io.sagaledger.engine.RecoveryFixture.OPENING_BALANCE;
import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.TIMEOUT_MILLIS;
import static io.sagaledger.engine.TestCluster.assertProblem;
import static io.sagaledger.engine.TestCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.PositionTable;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.operation.cap.PutCap;
import io.sagaledger.model.operation.transfer.CreateRefund;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.FindTransfer;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The positions, windows and caps count the money that the booking of a loss moves between participants. */
class BookedLossPositionTest {
    private static final long CAP = 500;
    private static final long LOST_PAYEE = TestCluster.findAccountId(1, 100);
    private static final long THIRD_ACCOUNT = TestCluster.findAccountId(2, 100);

    private final RecoveryFixture fixture = new RecoveryFixture();
    private final TestCluster cluster = fixture.cluster;
    private final WindowFixture windows = new WindowFixture(cluster);

    @BeforeEach
    void createCaps() {
        cluster.createParticipant("third", null);
        cluster.createAccount(THIRD_ACCOUNT, "third", OPENING_BALANCE);
        List.of("sender", "third").forEach(name -> cluster.changeSettings(new PutCap(name, "EUR", CAP)));
    }

    @Test
    void reversesAPaymentWhoseCreditIsReturnedInTheOpenWindow() {
        loseCredit();
        windows.closeWindow(1);

        fixture.bookLoss(0);

        cluster.assertBalances(PAYER, OPENING_BALANCE, 0);
        assertThat(closeWindow(1)).isEqualTo(Map.of("sender", -AMOUNT, "receiver", AMOUNT));
        assertThat(closeWindow(2)).isEqualTo(Map.of("sender", AMOUNT, "receiver", -AMOUNT));
        assertHeadroom(PAYER, CAP);
    }

    @Test
    void countsAMissingCreditForTheParticipantThatGetsIt() {
        loseCredit();

        fixture.bookLoss(THIRD_ACCOUNT);

        assertThat(closeWindow(1)).isEqualTo(Map.of("sender", -AMOUNT, "receiver", 0L, "third", AMOUNT));
        assertHeadroom(THIRD_ACCOUNT, CAP + AMOUNT);
    }

    @Test
    void countsABookedDebitOnceAlthoughItIsRetried() {
        CreateTransfer request = createRequest("key", PAYEE, AMOUNT, false);
        fixture.loseWrites(0, () -> cluster.runSaga(request));

        fixture.bookLoss(THIRD_ACCOUNT);
        cluster.runSaga(request);

        assertThat(closeWindow(1)).isEqualTo(Map.of("third", -AMOUNT, "receiver", AMOUNT));
        assertHeadroom(THIRD_ACCOUNT, CAP - AMOUNT);
    }

    @Test
    void keepsABookingTheOperatorsDeposit() {
        loseCredit();
        Response.Transfer booking = fixture.bookLoss(0);
        Map<Field, Object> refund = Map.of(Field.ID, booking.id().toApiString(), Field.KEY, "refund", Field.AMOUNT, 1L);

        assertProblem(
                (Response) new TestRouteCall(cluster, fixture.sender, CreateRefund.SPEC, refund).awaitResult(),
                ErrorCode.INVALID_STATE);
        assertThat(cluster.submitRequest(new FindTransfer(PAYER, booking.key(), true)))
                .isEqualTo(booking);
        assertThat(booking.isKeyVisibleTo(fixture.receiver)).isFalse();
    }

    private void loseCredit() {
        fixture.loseWrites(1, () -> {
            cluster.createAccount(LOST_PAYEE, "receiver", 0);
            cluster.runSaga(createRequest("key", LOST_PAYEE, AMOUNT, false));
        });
    }

    /** Returns the net positions by participant. */
    private Map<String, Long> closeWindow(int window) {
        List<PositionTable.CountedPosition> positions =
                windows.closeWindow(window).listPositions();
        windows.assertTotalsEqualExport(window);
        return positions.stream()
                .map(PositionTable.CountedPosition::position)
                .collect(Collectors.toMap(
                        PositionTable.Position::participant,
                        position ->
                                position.received().subtract(position.sent()).longValueExact()));
    }

    private void assertHeadroom(long payer, long expectedHeadroom) {
        assertThat(pay(payer, expectedHeadroom + 1).reason()).isEqualTo(Reason.NET_DEBIT_CAP_EXCEEDED);
        assertThat(pay(payer, expectedHeadroom).state()).isEqualTo(TransferState.COMPLETED);
    }

    private Response.Transfer pay(long payer, long amount) {
        return cluster.runSaga(
                new CreateTransfer(payer, "pay-" + amount, PAYEE, amount, TIMEOUT_MILLIS, null, false, true));
    }
}
