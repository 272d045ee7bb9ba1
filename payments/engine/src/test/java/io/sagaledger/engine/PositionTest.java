package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.SAME_SHARD_PAYEE;
import static io.sagaledger.engine.TestCluster.assertProblem;
import static io.sagaledger.engine.TestCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.ledger.Money;
import io.sagaledger.model.CurrencyCodes;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.ParticipantRows;
import io.sagaledger.model.PositionTable;
import io.sagaledger.model.PositionTable.Position;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.account.GetPositions;
import io.sagaledger.model.operation.fee.SweepFees;
import io.sagaledger.model.operation.settings.PutFee;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Principal;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PositionTest {
    private TestCluster cluster = new TestCluster();

    @Test
    void countsCapturesAndRefundsButNoIssuanceOrDecline() {
        createBanks();
        cluster.changeSettings(new PutFee("EUR", new Settings.FeeSchedule(0, 100)));
        Response.Transfer hold = cluster.runSaga(createRequest("hold", PAYEE, 2_000, true));
        assertThat(listPositions()).isEmpty();

        Response.Transfer captured = cluster.runSaga(new AcceptHold(hold.id(), 1_500));
        cluster.runSaga(cluster.createRefund("refund", captured, 300));
        cluster.runSaga(createRequest("declined", PAYEE, 50_000, false));
        cluster.createAccount(SAME_SHARD_PAYEE, null, 0);
        cluster.runSaga(createRequest("operator", SAME_SHARD_PAYEE, 100, false));
        cluster.runSaga(new Deposit(PAYEE, "deposit", 7));
        cluster.runSaga(new SweepFees(PAYEE, "sweep", "EUR"));

        assertThat(listPositions())
                .containsExactly(
                        createPosition(null, 0, 100, 0),
                        createPosition("north", 1_600, 300, 16),
                        createPosition("south", 300, 1_500, 0));
    }

    @Test
    void countsBothSidesOfACreditThatIsInAChannelAtTheUpgrade() {
        cluster = TestCluster.createAtLevel(FeatureLevel.LEVEL_2);
        createBanks();
        cluster.runSaga(createRequest("before", PAYEE, 1, false));
        cluster.submitRequest(createRequest("across", PAYEE, 20, false));
        cluster.deliverMessage(0);
        cluster.activateLevel(FeatureLevel.LEVEL_3);
        cluster.assertBalances(PAYEE, 21, 0);
        assertThat(listPositions()).isEmpty();

        cluster.deliverAllMessages();

        assertThat(listPositions())
                .containsExactly(createPosition("north", 20, 0, 0), createPosition("south", 0, 20, 0));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void countsARepairedTransferOnceAfterEitherShardLostIt(int lostShard) {
        createBanks();
        Runnable rollback = cluster.prepareRollback(lostShard);
        cluster.runSaga(createRequest("lost", PAYEE, 20, false));
        rollback.run();
        cluster.reconcileShards();
        cluster.runSaga(createRequest("lost", PAYEE, 20, false));

        cluster.assertBalances(PAYEE, 20, 0);
        assertThat(listPositions())
                .containsExactly(createPosition("north", 20, 0, 0), createPosition("south", 0, 20, 0));
    }

    @Test
    void showsAParticipantOnlyItsOwnPositions() {
        Principal south = createBanks();
        cluster.runSaga(createRequest("payment", PAYEE, 20, false));

        var part = (Response.Positions) capturePart(south, null);

        assertThat(part.listPositions()).extracting(Position::received).containsExactly(BigInteger.valueOf(20));
        assertProblem(capturePart(south, "north"), ErrorCode.FORBIDDEN);
        assertProblem(capturePart(Principal.OPERATOR, "west"), ErrorCode.PARTICIPANT_NOT_FOUND);
        assertThat(((Response.Positions) cluster.queryCut(new GetPositions("north"))).listPositions())
                .containsExactly(createPosition("north", 20, 0, 0));
    }

    @Test
    void sumsTotalsBeyond64BitsExactly() {
        PositionTable table = new PositionTable();
        for (int index = 0; index < 3_000; index++) {
            table.addPayment(0, 0, CurrencyCodes.toNumber("EUR"), Money.MAX_AMOUNT, 1);
        }
        table.addRows(table.copyRows());

        BigInteger expected = BigInteger.valueOf(Money.MAX_AMOUNT).multiply(BigInteger.valueOf(6_000));
        assertThat(new Response.Positions(0, new ParticipantRows(Map.of(), table.copyRows())).listPositions())
                .containsExactly(new Position(null, "EUR", expected, expected, BigInteger.valueOf(6_000)));
    }

    /** Returns the payee's participant. */
    private Principal createBanks() {
        cluster.createParticipant("north", null);
        Principal south = cluster.createParticipant("south", null);
        cluster.createAccount(PAYER, "north", 10_000);
        cluster.createAccount(PAYEE, "south", 0);
        return south;
    }

    private Response capturePart(Principal principal, String participant) {
        TestReplica owner = cluster.getOwner(0);
        return owner.resolveResult(owner.machine.captureCut(principal, new GetPositions(participant)))
                .join();
    }

    private List<Position> listPositions() {
        return ((Response.Positions) cluster.queryCut(new GetPositions(null))).listPositions();
    }

    private static Position createPosition(String participant, long sent, long received, long fees) {
        return new Position(
                participant, "EUR", BigInteger.valueOf(sent), BigInteger.valueOf(received), BigInteger.valueOf(fees));
    }
}
