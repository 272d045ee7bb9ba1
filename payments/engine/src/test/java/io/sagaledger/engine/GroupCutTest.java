package io.sagaledger.engine;

import static io.sagaledger.engine.GroupFixture.PAYEES;
import static io.sagaledger.engine.GroupFixture.PAYERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.ExposureTable;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.account.GetAccounts;
import io.sagaledger.model.operation.account.GetPositions;
import io.sagaledger.model.operation.cap.GetExposures;
import io.sagaledger.model.operation.cluster.GetAudit;
import io.sagaledger.model.operation.fee.GetAccruedFees;
import io.sagaledger.model.operation.settings.PutFee;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.Principal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Delivers the messages of crossing groups in random orders, with takeovers and timeouts, and takes every possible cut after each. */
class GroupCutTest {
    private static final long[] ACCOUNTS =
            LongStream.concat(Arrays.stream(PAYERS), Arrays.stream(PAYEES)).toArray();
    private static final long FEE = 1;

    /** The first two groups debit the same payers in opposite orders. */
    private static final long[][] GROUPS = {
        {PAYERS[0], PAYERS[1], 300, PAYERS[1], PAYEES[2], 500, PAYERS[2], PAYEES[0], 7},
        {PAYERS[1], PAYERS[0], 410, PAYERS[0], PAYEES[1], 620},
        {PAYERS[2], PAYEES[0], 30, PAYERS[2], PAYEES[1], 50, PAYERS[2], PAYEES[1], 50, PAYERS[2], PAYEES[2], 90}
    };

    private final GroupFixture fixture = new GroupFixture();
    private final TestCluster cluster = fixture.cluster;

    static IntStream listSeeds() {
        return IntStream.range(0, 24);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void showsEachGroupWhollyOrNotAtAll(int seed) {
        var random = new SplittableRandom(seed);
        boolean expires = seed % 2 == 1;
        cluster.changeSettings(new PutFee("EUR", new Settings.FeeSchedule(FEE, 0)));
        List<TransferId> ids = IntStream.range(0, GROUPS.length)
                .mapToObj(index -> fixture.startGroup("key" + index, GROUPS[index]))
                .toList();

        while (IntStream.range(0, PAYERS.length)
                .anyMatch(shard -> !cluster.getOwner(shard).outbox.isEmpty())) {
            if (random.nextInt(20) == 0) {
                cluster.changeOwners();
            }
            if (expires && random.nextInt(40) == 0) {
                cluster.advanceTime(TestCluster.TIMEOUT_MILLIS);
                cluster.expireSagas();
            }
            if (cluster.deliverMessage(random.nextInt(PAYERS.length))) {
                checkCuts();
            }
        }

        for (TransferId id : ids) {
            Response.GroupStatus group = fixture.awaitOutcome(id);
            assertThat(fixture.listLegs(group))
                    .extracting(Response.Transfer::state)
                    .containsOnly(group.state());
            assertThat(group.reason()).isIn(null, expires ? Reason.EXPIRED : null);
        }
        fixture.assertNothingOpen();
    }

    @Test
    void capturesNothingOfAnotherBanksGroupsThatWaitForApproval() {
        var waiting = new GroupFixture("http://bank.example/approve");
        List<Integer> captureSizes = new ArrayList<>();

        for (int index = 0; index < 20; index++) {
            waiting.startGroup("key" + index, PAYERS[0], PAYEES[1], 1, PAYERS[0], PAYEES[2], 1);
            waiting.cluster.deliverAllMessages();
            TestReplica owner = waiting.cluster.getOwner(1);
            var writer = new ByteWriter();
            owner.resolveResult(owner.machine.captureCut(waiting.shop, new GetAccounts(PAYEES)))
                    .join()
                    .writeTo(writer);
            captureSizes.add(writer.size());
        }

        assertThat(captureSizes).containsOnly(captureSizes.getFirst());
    }

    @Test
    void capturesNoCommittedGroupForTheReportOfAnUninvolvedBank() {
        Principal other = cluster.createParticipant("other", null);
        fixture.startGroup("key", GROUPS[0]);
        fixture.deliverUntil(() -> Arrays.stream(PAYEES)
                .anyMatch(payee -> cluster.getAccount(payee).balance() > 0));

        assertThat(capturePositions(fixture.shop)).hasAtLeastOneElementOfType(Response.WithBranches.class);
        assertThat(capturePositions(other)).hasOnlyElementsOfType(Response.Positions.class);
    }

    @Test
    @ExpectedToFail(value = "F993", withExceptions = MultipleFailuresError.class)
    void showsTheBalanceOfAnEntryWhileAGroupIsPartlyCredited() {
        fixture.startGroup("key", PAYERS[0], PAYEES[0], 10, PAYERS[0], PAYEES[1], 20);
        fixture.deliverUntil(() -> cluster.getAccount(PAYEES[0]).balance() > 0);
        cluster.assertBalances(PAYEES[1], 0, 0);

        long shownBalance = ((Response.Accounts) cluster.queryCut(new GetAccounts(new long[] {PAYEES[0], PAYEES[1]})))
                .accounts()
                .getLast()
                .balance();
        cluster.submitRequest(new Deposit(PAYEES[1], "deposit", 5));
        cluster.deliverAllMessages();

        cluster.assertBalances(PAYEES[1], 25, 0);
        assertAll(() -> assertThat(shownBalance).isIn(0L, 5L, 25L));
    }

    private List<MachineResponse> capturePositions(Principal caller) {
        return IntStream.range(0, PAYERS.length)
                .mapToObj(cluster::getOwner)
                .<MachineResponse>map(
                        owner -> owner.resolveResult(owner.machine.captureCut(caller, new GetPositions(null)))
                                .join())
                .toList();
    }

    private void checkCuts() {
        for (int mask = 1; mask < 1 << ACCOUNTS.length; mask++) {
            assertThat(listPossibleCommits(streamSetBits(mask)
                            .mapToLong(index -> ACCOUNTS[index])
                            .toArray()))
                    .isNotEmpty();
        }
        int commits = listPossibleCommits(ACCOUNTS).getFirst();
        long legCount =
                streamSetBits(commits).map(group -> GROUPS[group].length / 3).sum();
        long held = ((Response.Accounts) cluster.queryCut(new GetAccounts(ACCOUNTS)))
                .accounts().stream().mapToLong(Response.Account::held).sum();
        cluster.auditTotals();
        long shopTotal =
                Arrays.stream(PAYEES).map(payee -> computeTotal(payee, commits)).sum();
        assertThat(((Response.Positions) cluster.queryCut(new GetPositions("shop"))).listPositions())
                .extracting(position -> position.received().longValue())
                .isEqualTo(shopTotal == 0 ? List.of() : List.of(shopTotal));
        for (Principal caller : List.of(fixture.bank, fixture.shop)) {
            String name = caller.equals(fixture.bank) ? "bank" : "shop";
            assertThat(((Response.Positions) cluster.queryCut(caller, new GetPositions(null))).listPositions())
                    .isEqualTo(((Response.Positions) cluster.queryCut(new GetPositions(name))).listPositions());
            assertThat(((Response.Exposures) cluster.queryCut(caller, new GetExposures(null))).listExposures())
                    .isEqualTo(((Response.Exposures) cluster.queryCut(new GetExposures(name))).listExposures());
        }
        List<ExposureTable.Exposure> exposures =
                ((Response.Exposures) cluster.queryCut(new GetExposures(null))).listExposures();
        assertThat(sumTerm(exposures, "shop", exposure -> exposure.netSent().longValueExact()))
                .isEqualTo(-shopTotal);
        assertThat(sumTerm(exposures, "bank", exposure -> exposure.netSent().longValueExact()))
                .isEqualTo(shopTotal);
        assertThat(sumTerm(exposures, "bank", ExposureTable.Exposure::reserved)).isBetween(0L, held);
        assertThat(((Response.Audit) cluster.queryCut(new GetAudit(false)))
                        .currencies()
                        .get("EUR")
                        .openHolds())
                .isEqualTo(held);
        assertThat(cluster.queryCut(new GetAccruedFees("EUR")))
                .isEqualTo(new Response.AccruedFees("EUR", FEE * legCount));
    }

    private static long sumTerm(
            List<ExposureTable.Exposure> exposures, String participant, ToLongFunction<ExposureTable.Exposure> term) {
        return exposures.stream()
                .filter(exposure -> exposure.participant().equals(participant))
                .mapToLong(term)
                .sum();
    }

    /** Returns, as masks, the sets of whole groups that explain a read of {@code accounts}. */
    private List<Integer> listPossibleCommits(long[] accounts) {
        List<Response.Account> cut = ((Response.Accounts) cluster.queryCut(new GetAccounts(accounts))).accounts();
        return IntStream.range(0, 1 << GROUPS.length)
                .filter(commits -> cut.stream()
                        .allMatch(account -> account.balance() + account.held() == computeTotal(account.id(), commits)))
                .boxed()
                .toList();
    }

    private static long computeTotal(long account, int commits) {
        long total = Arrays.stream(PAYERS).anyMatch(payer -> payer == account) ? GroupFixture.OPENING_BALANCE : 0;
        for (int group : streamSetBits(commits).toArray()) {
            long[] terms = GROUPS[group];
            for (int start = 0; start < terms.length; start += 3) {
                total -= terms[start] == account ? terms[start + 2] + FEE : 0;
                total += terms[start + 1] == account ? terms[start + 2] : 0;
            }
        }
        return total;
    }

    private static IntStream streamSetBits(int mask) {
        return BitSet.valueOf(new long[] {mask}).stream();
    }
}
