package io.sagaledger.engine;

import static io.sagaledger.engine.GroupFixture.PAYEES;
import static io.sagaledger.engine.GroupFixture.PAYERS;
import static io.sagaledger.engine.TestCluster.assertProblem;
import static io.sagaledger.engine.WindowFixture.CONTROL_SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.engine.context.KeyHasher;
import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.ExportedEntry;
import io.sagaledger.model.Patch;
import io.sagaledger.model.PositionTable;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.SettlementWindow;
import io.sagaledger.model.SettlementWindow.State;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.View;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.account.GetPositions;
import io.sagaledger.model.operation.history.ExportHistory;
import io.sagaledger.model.operation.settings.PutFee;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.SubmitVerdict;
import io.sagaledger.model.operation.window.CloseWindow;
import io.sagaledger.model.operation.window.GetWindow;
import io.sagaledger.model.operation.window.ListWindows;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Principal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WindowTest {
    private final GroupFixture groups = new GroupFixture();
    private final TestCluster cluster = groups.cluster;
    private final WindowFixture windows = new WindowFixture(cluster);
    private int keyCount;

    @Test
    void closesAWindowWithItsTotalsAndOpensTheNext() {
        cluster.changeSettings(new PutFee("EUR", new Settings.FeeSchedule(2, 0)));
        Response.Transfer first = cluster.runSaga(createPayment(PAYERS[0], PAYEES[1], 100, false));
        cluster.runSaga(createPayment(PAYERS[1], PAYEES[1], 10, false));
        Response.Transfer declined = cluster.runSaga(createPayment(PAYERS[0], PAYEES[1], 5_000, false));
        Response.Transfer deposit = cluster.runSaga(new Deposit(PAYERS[0], "deposit", 7));
        cluster.advanceTime(1_000);

        Response.Window closed = windows.closeWindow(1);
        Response.Transfer second = cluster.runSaga(createPayment(PAYERS[0], PAYEES[1], 1, false));

        assertThat(List.of(first, declined, deposit, second))
                .extracting(Response.Transfer::window)
                .containsExactly(1, 0, 1, 2);
        long nowMillis = cluster.getTimeMillis();
        assertThat(windows.listWindows())
                .containsExactly(
                        new SettlementWindow(1, nowMillis - 1_000, nowMillis, nowMillis, false),
                        new SettlementWindow(2, nowMillis, 0, 0, false));
        assertThat(closed.listPositions())
                .containsExactly(createPosition("bank", 110, 0, 4, 2, 0), createPosition("shop", 0, 110, 0, 0, 2));
        assertThat(windows.closeWindow(1)).isEqualTo(closed);
        assertThat(windows.readWindow(2).totals()).isNull();
        assertThat(windows.exportTransfers(2)).containsExactly(second);
        assertThat(windows.exportTransfers(3)).isEmpty();
        assertThat(((Response.Positions) cluster.queryCut(new GetPositions("bank"))).listPositions())
                .containsExactly(createPosition("bank", 111, 0, 6, 0, 0).position());
        assertWindowsAreExact();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitsForACreditInTransitWhilePaymentsContinue(boolean attested) {
        CreateTransfer request = createPayment(PAYERS[0], PAYEES[1], 100, false);
        TransferId id = submitPayment(attested ? request.withAttestation(windows.attestPayee(PAYEES[1])) : request);

        CompletableFuture<Response> close = windows.startClose(1);
        windows.deliverAllExcept(0, 1);
        TransferId laterId = submitPayment(createPayment(PAYERS[0], PAYEES[2], 5, false));
        windows.deliverAllExcept(0, 1);

        assertThat(close).isNotDone();
        assertThat(windows.listWindows())
                .extracting(SettlementWindow::getState)
                .containsExactly(State.CLOSING, State.OPEN);
        assertThat(cluster.getTransfer(laterId).window()).isEqualTo(2);
        cluster.deliverAllMessages();
        assertThat(close).isDone();
        assertThat(windows.exportTransfers(1)).extracting(Response.Transfer::id).containsExactly(id);
        assertWindowsAreExact();
    }

    @Test
    void waitsForTheReplyOfACredit() {
        TransferId id = submitPayment(createPayment(PAYERS[0], PAYEES[1], 100, false));
        CompletableFuture<Response> close = windows.startClose(1);

        windows.deliverAllExcept(1, 0);

        assertThat(close).isNotDone();
        assertThat(cluster.getTransfer(id).window()).isZero();
        cluster.deliverAllMessages();
        assertThat(cluster.getTransfer(id).window()).isEqualTo(1);
        assertWindowsAreExact();
    }

    @Test
    void stampsADebitNoEarlierThanTheCreditThatFundedIt() {
        var _ = windows.startClose(1);
        groups.deliverFirstMessage(CONTROL_SHARD, 0);
        submitPayment(createPayment(PAYERS[0], PAYEES[1], 100, false));
        groups.deliverMessagesBetween(0, 1);

        Response.Transfer funded =
                (Response.Transfer) cluster.submitRequest(createPayment(PAYEES[1], PAYERS[1], 100, false));

        assertThat(funded.window()).isEqualTo(2);
        assertWindowsAreExact();
    }

    @Test
    void givesAllLegsTheWindowOfADecisionInTransit() {
        TransferId groupId = groups.startGroup("group", PAYERS[0], PAYEES[0], 10, PAYERS[1], PAYEES[2], 20);
        groups.deliverUntil(() -> cluster.getAccount(PAYEES[0]).balance() > 0);
        assertThat(cluster.getAccount(PAYEES[2]).balance()).isZero();

        CompletableFuture<Response> close = windows.startClose(1);
        windows.deliverAllExcept(0, 1);

        assertThat(close).isNotDone();
        assertThat(groups.listLegs(groups.awaitOutcome(groupId)))
                .extracting(Response.Transfer::window)
                .containsExactly(1, 1);
        assertThat(close).isDone();
        assertWindowsAreExact();
    }

    @Test
    void putsAGroupInTheNextWindowIfAVoteComesFromIt() {
        TransferId groupId = groups.startGroup("group", PAYERS[0], PAYEES[0], 10, PAYERS[1], PAYEES[1], 20);
        var _ = windows.startClose(1);
        groups.deliverFirstMessage(CONTROL_SHARD, 1);

        groups.deliverMessagesBetween(0, 1);

        assertThat(groups.listLegs(groups.awaitOutcome(groupId)))
                .extracting(Response.Transfer::window)
                .containsExactly(2, 2);
        assertWindowsAreExact();
    }

    @Test
    void countsACaptureAndARefundInTheWindowsInWhichTheyHappen() {
        Response.Transfer hold = cluster.runSaga(createPayment(PAYERS[0], PAYEES[1], 100, true));
        assertThat(windows.closeWindow(1).listPositions()).isEmpty();
        Response.Transfer captured = cluster.runSaga(new AcceptHold(hold.id(), 60));
        windows.closeWindow(2);
        cluster.runSaga(cluster.createRefund("refund", captured, 25));

        assertThat(windows.closeWindow(3).listPositions())
                .containsExactly(createPosition("bank", 0, 25, 0, 0, 1), createPosition("shop", 25, 0, 0, 1, 0));
        assertThat(windows.readWindow(2).listPositions())
                .containsExactly(createPosition("bank", 60, 0, 0, 1, 0), createPosition("shop", 0, 60, 0, 0, 1));
        assertThat(cluster.listEntries(PAYERS[0]))
                .extracting(AccountEntry::window)
                .containsExactly(1, 1, 2, 2, 3);
        assertWindowsAreExact();
    }

    @Test
    void doesNotWaitForATransferThatThePayeesShardSendsBackForApproval() {
        cluster.changeSettings(
                new PutParticipant("shop", Patch.ofAbsent(), Patch.ofAbsent(), "secret", Patch.of("http://shop.test")));
        TransferId id = submitPayment(createPayment(PAYERS[0], PAYEES[1], 100, false));

        assertThat(windows.closeWindow(1).listPositions()).isEmpty();

        assertThat(cluster.getTransfer(id).state()).isEqualTo(TransferState.APPROVING);
        assertThat(cluster.runSaga(new SubmitVerdict(id, ApprovalRole.PAYEE, true, cluster.getEpoch(), null))
                        .window())
                .isEqualTo(2);
        assertWindowsAreExact();
    }

    @Test
    void showsAParticipantOnlyItsOwnTotalsAndLetsOnlyTheOperatorClose() {
        cluster.runSaga(createPayment(PAYERS[0], PAYEES[1], 100, false));
        assertProblem(cluster.submitRequest(groups.bank, new CloseWindow(1)), ErrorCode.FORBIDDEN);
        assertProblem(cluster.submitRequest(new CloseWindow(2)), ErrorCode.WINDOW_NOT_FOUND);
        assertProblem(cluster.submitRequest(new GetWindow(2, null)), ErrorCode.WINDOW_NOT_FOUND);
        windows.closeWindow(1);

        View own = windows.callRoute(groups.shop, GetWindow.SPEC, Map.of(Field.ID, 1L));

        assertThat(((Response.Window) own).listPositions()).containsExactly(createPosition("shop", 0, 100, 0, 0, 1));
        assertThat(windows.callRoute(
                        Principal.OPERATOR, GetWindow.SPEC, Map.of(Field.ID, 1L, Field.PARTICIPANT, "shop")))
                .isEqualTo(own);
        assertProblem(cluster.submitRequest(groups.shop, new GetWindow(1, "bank")), ErrorCode.FORBIDDEN);
    }

    @Test
    void limitsTheWindowsThatCloseAtOnce() {
        List<CompletableFuture<Response>> closes =
                IntStream.rangeClosed(1, 17).mapToObj(windows::startClose).toList();

        assertProblem(closes.getLast().getNow(null), ErrorCode.INVALID_STATE);
        cluster.deliverAllMessages();
        assertThat(closes).allMatch(CompletableFuture::isDone);
        var page = (Response.WindowPage) cluster.submitRequest(new ListWindows(0, 15));
        assertThat(((Response.WindowPage) cluster.submitRequest(new ListWindows(page.nextCursor(), 15))).windows())
                .extracting(SettlementWindow::id)
                .containsExactly(2, 1);
    }

    @Test
    void storesTheTotalsOfManyParticipantsInSeveralRecords() {
        var large = new TestCluster(Integer.MAX_VALUE, KeyHasher.createSeeded(1));
        for (int index = 1; index <= 300; index++) {
            large.createParticipant("bank" + index, null);
            large.createAccount(1_000 + index, "bank" + index, 0);
        }
        large.createAccount(PAYERS[0], "bank1", 100_000);
        IntStream.rangeClosed(1, 300)
                .forEach(index -> large.runSaga(createPayment(PAYERS[0], 1_000 + index, index, false)));

        assertThat(new WindowFixture(large).closeWindow(1).listPositions()).hasSize(300);
        new WindowFixture(large).assertTotalsEqualExport(1);
        for (PositionTable.CountedPosition expected :
                new WindowFixture(large).readWindow(1).listPositions()) {
            View own = new WindowFixture(large)
                    .callRoute(
                            Principal.OPERATOR,
                            GetWindow.SPEC,
                            Map.of(
                                    Field.ID,
                                    1L,
                                    Field.PARTICIPANT,
                                    expected.position().participant()));
            assertThat(((Response.Window) own).listPositions()).containsExactly(expected);
        }
    }

    @Test
    void reportsThatRetentionHasDeletedAWindow() {
        cluster.runSaga(createPayment(PAYERS[0], PAYEES[1], 100, false));
        windows.closeWindow(1);

        cluster.getOwner(0).history.dropAllRecords();

        assertThat(windows.readWindow(1).totals()).isNull();
        assertThat(windows.exportWindow(ExportHistory.Content.TRANSFERS, 1))
                .extracting(Response.ExportPage::truncated)
                .containsExactly(true, false, false);
        windows.closeWindow(2);
        assertThat(windows.exportWindow(ExportHistory.Content.TRANSFERS, 3)).noneMatch(Response.ExportPage::truncated);
    }

    @ParameterizedTest
    @ValueSource(ints = {FeatureLevel.LEVEL_2, FeatureLevel.LEVEL_3, FeatureLevel.LEVEL_4})
    void startsTheFirstWindowAtTheUpgrade(int level) {
        TestCluster old = new GroupFixture(null, TestCluster.createAtLevel(level)).cluster;
        TransferId endedId =
                old.runSaga(createPayment(PAYERS[0], PAYEES[1], 1, false)).id();
        old.submitRequest(createPayment(PAYERS[0], PAYEES[1], 20, false));
        old.advanceTime(1_000);

        old.activateLevel(FeatureLevel.LEVEL_5);

        var upgraded = new WindowFixture(old);
        old.deliverAllMessages();
        Response.Window first = upgraded.closeWindow(1);
        assertThat(first.window().openedMillis()).isEqualTo(old.getTimeMillis());
        assertThat(first.listPositions())
                .containsExactly(createPosition("bank", 20, 0, 0, 1, 0), createPosition("shop", 0, 20, 0, 0, 1));
        assertThat(old.getTransfer(endedId).window()).isZero();
        upgraded.assertTotalsEqualExport(1);
        upgraded.assertEntriesHaveTheirTransfersWindow();
    }

    /** The recovery interrupts the close after each number of messages in turn. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3})
    void finishesAndMarksTheWindowsThatAForcedRecoveryRollsBack(int lostShard) {
        for (int deliveredCount = 0; deliveredCount < 40; deliveredCount += 3) {
            TestCluster recovering = new GroupFixture(null, new TestCluster(5)).cluster;
            var fixture = new WindowFixture(recovering);
            fixture.closeWindow(1);
            recovering.runSaga(createPayment(PAYERS[0], PAYEES[1], 7, false));
            Runnable rollback = recovering.prepareRollback(lostShard);
            recovering.submitRequest(createPayment(PAYERS[0], PAYEES[1], 100, false));
            var _ = fixture.startClose(2);
            for (int turn = 0; turn < 2 * deliveredCount; turn++) {
                recovering.deliverMessage(turn % (CONTROL_SHARD + 1));
            }

            rollback.run();
            reconcileWithAll(recovering, lostShard);

            fixture.closeWindow(2);
            fixture.closeWindow(4);
            assertThat(fixture.closeWindow(5).window().recovered()).isFalse();
            assertThat(fixture.listWindows())
                    .extracting(SettlementWindow::recovered)
                    .startsWith(false, true);
            IntStream.rangeClosed(1, 5).forEach(fixture::assertTotalsEqualExport);
        }
    }

    @Test
    void closesAndMarksTheWindowsThatEveryShardHasLost() {
        TestCluster recovering = new GroupFixture(null, new TestCluster(5)).cluster;
        var fixture = new WindowFixture(recovering);
        fixture.closeWindow(1);
        TestCluster.assertProblem(fixture.startClose(3).join(), ErrorCode.WINDOW_NOT_FOUND);
        List<Runnable> rollbacks = IntStream.rangeClosed(0, CONTROL_SHARD)
                .mapToObj(recovering::prepareRollback)
                .toList();
        IntStream.rangeClosed(2, 20).forEach(fixture::closeWindow);
        rollbacks.forEach(Runnable::run);
        reconcileWithAll(recovering, CONTROL_SHARD);
        recovering.runSaga(createPayment(PAYERS[0], PAYEES[1], 7, false));
        assertThat(fixture.listWindows()).hasSize(2);

        TestCluster.assertProblem(fixture.startClose(2_000).join(), ErrorCode.WINDOW_NOT_FOUND);
        assertThat(fixture.closeWindow(20).listPositions()).isEmpty();

        assertThat(fixture.listWindows())
                .hasSize(21)
                .allMatch(window -> window.recovered() == (window.id() >= 2 && window.id() <= 20));
        assertThat(fixture.exportTransfers(2)).hasSize(1);
        IntStream.rangeClosed(1, 20).forEach(fixture::assertTotalsEqualExport);
        TestCluster.assertProblem(fixture.startClose(22).join(), ErrorCode.WINDOW_NOT_FOUND);
    }

    static void reconcileWithAll(TestCluster cluster, int shard) {
        int[] peers = IntStream.rangeClosed(0, CONTROL_SHARD)
                .filter(peer -> peer != shard)
                .toArray();
        for (int peer : peers) {
            cluster.applyEntry(
                    shard, replica -> replica.machine.getChannelReconciler().awaitPeer(peer, cluster.getEpoch()));
        }
        for (int peer : peers) {
            cluster.reconcileShards(shard, peer);
            cluster.applyEntry(
                    shard, replica -> replica.machine.getChannelReconciler().applyResumption(peer));
            cluster.applyEntry(peer, replica -> {
                replica.machine.getChannelReconciler().applyResumption(shard);
                replica.machine.getChannelReconciler().applyCompletion();
            });
        }
        cluster.applyEntry(
                shard, replica -> replica.machine.getChannelReconciler().applyCompletion());
        cluster.deliverAllMessages();
    }

    /** Each restore happens one message later, so they cover every phase of the close. */
    @Test
    void finishesACloseThatARestoreInterrupts() {
        for (int deliveredCount = 0; ; deliveredCount++) {
            TestCluster restored = new GroupFixture(null, new TestCluster(Integer.MAX_VALUE)).cluster;
            var fixture = new WindowFixture(restored);
            restored.submitRequest(createPayment(PAYERS[0], PAYEES[1], 100, false));
            CompletableFuture<Response> close = fixture.startClose(1);
            for (int count = 0; count < deliveredCount; count++) {
                var _ = IntStream.rangeClosed(0, CONTROL_SHARD)
                        .anyMatch(shard -> restored.deliverMessage(CONTROL_SHARD - shard));
            }
            boolean wasClosed = close.isDone();

            IntStream.rangeClosed(0, CONTROL_SHARD)
                    .forEach(shard -> restored.applyEntry(shard, TestReplica::restoreBackup));
            restored.advanceTime(60_000);
            restored.startEpoch(restored.getTimeMillis());

            assertThat(fixture.closeWindow(1).listPositions())
                    .containsExactly(createPosition("bank", 100, 0, 0, 1, 0), createPosition("shop", 0, 100, 0, 0, 1));
            fixture.closeWindow(2);
            assertThat(fixture.listWindows())
                    .extracting(SettlementWindow::recovered)
                    .containsExactly(!wasClosed, true, true);
            fixture.assertTotalsEqualExport(1);
            if (wasClosed) {
                assertThat(deliveredCount).isGreaterThan(10);
                return;
            }
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void keepsEveryWindowExactUnderRandomDelivery(long seed) {
        var fixture = new GroupFixture(null, new TestCluster(7, KeyHasher.createSeeded(seed)));
        TestCluster random = fixture.cluster;
        var randomWindows = new WindowFixture(random);
        var generator = new SplittableRandom(seed);
        long[] accounts =
                LongStream.concat(Arrays.stream(PAYERS), Arrays.stream(PAYEES)).toArray();
        Map<Integer, List<ExportedEntry>> entriesAtClose = new HashMap<>();
        List<TransferId> groupIds = new ArrayList<>();
        int openWindow = 1;
        for (int step = 0; step < 4_000; step++) {
            int payerIndex = generator.nextInt(accounts.length);
            long payee = accounts[(payerIndex + generator.nextInt(1, accounts.length)) % accounts.length];
            int action = generator.nextInt(200);
            if (action < 10) {
                CreateTransfer request = createPayment(accounts[payerIndex], payee, generator.nextInt(1, 700), false);
                random.submitRequest(action < 5 ? request : request.withAttestation(randomWindows.attestPayee(payee)));
            } else if (action < 12) {
                groupIds.add(fixture.startGroup(
                        "group" + step,
                        PAYERS[generator.nextInt(3)],
                        PAYEES[generator.nextInt(3)],
                        5,
                        PAYERS[generator.nextInt(3)],
                        PAYEES[generator.nextInt(3)],
                        7));
            } else if (action < 14
                    && randomWindows
                                    .listWindows()
                                    .get(Math.max(0, openWindow - 4))
                                    .getState()
                            != State.CLOSING) {
                int window = openWindow++;
                var _ = randomWindows
                        .startClose(window)
                        .thenRun(() -> entriesAtClose.put(window, randomWindows.exportEntries(window)));
            } else {
                fixture.deliverFirstMessage(generator.nextInt(CONTROL_SHARD + 1), generator.nextInt(CONTROL_SHARD + 1));
            }
        }
        randomWindows.closeWindow(openWindow);

        assertThat(entriesAtClose)
                .hasSizeGreaterThan(10)
                .allSatisfy((window, entries) ->
                        assertThat(randomWindows.exportEntries(window)).isEqualTo(entries));
        randomWindows.assertEntriesHaveTheirTransfersWindow();
        for (TransferId id : groupIds) {
            assertThat(fixture.listLegs(fixture.awaitOutcome(id)).stream()
                            .map(Response.Transfer::window)
                            .distinct())
                    .hasSize(1);
        }
        Map<Long, Long> fundsByAccount = new HashMap<>();
        for (int window = 1; window <= openWindow; window++) {
            randomWindows.assertTotalsEqualExport(window);
            for (ExportedEntry row : randomWindows.exportEntries(window)) {
                switch (row.entry().type()) {
                    case OPENING, CREDIT ->
                        fundsByAccount.merge(row.account(), row.entry().amount(), Long::sum);
                    case SETTLE ->
                        fundsByAccount.merge(row.account(), -row.entry().amount(), Long::sum);
                    default -> {}
                }
            }
            assertThat(fundsByAccount.values())
                    .as("funds after window=%d", window)
                    .allMatch(funds -> funds >= 0);
        }
    }

    private void assertWindowsAreExact() {
        int openWindow = windows.listWindows().size();
        windows.closeWindow(openWindow);
        IntStream.rangeClosed(1, openWindow).forEach(windows::assertTotalsEqualExport);
        windows.assertEntriesHaveTheirTransfersWindow();
    }

    private CreateTransfer createPayment(long payer, long payee, long amount, boolean hold) {
        return new CreateTransfer(
                payer, "key" + ++keyCount, payee, amount, TestCluster.TIMEOUT_MILLIS, null, hold, true);
    }

    private TransferId submitPayment(CreateTransfer request) {
        return ((Response.Transfer) cluster.submitRequest(request)).id();
    }

    private static PositionTable.CountedPosition createPosition(
            String participant, long sent, long received, long fees, long sentCount, long receivedCount) {
        return new PositionTable.CountedPosition(
                new PositionTable.Position(
                        participant,
                        "EUR",
                        BigInteger.valueOf(sent),
                        BigInteger.valueOf(received),
                        BigInteger.valueOf(fees)),
                sentCount,
                receivedCount);
    }
}
