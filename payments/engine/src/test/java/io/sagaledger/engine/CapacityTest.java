package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.PAYER;
import static io.sagaledger.engine.TestCluster.SAME_SHARD_PAYEE;
import static io.sagaledger.engine.TestCluster.TIMEOUT_MILLIS;
import static io.sagaledger.engine.TestCluster.assertProblem;
import static io.sagaledger.engine.TestCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Limits;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.account.CreateAccount;
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.cluster.SetCapacity;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.CreateRefund;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.ReleaseHolds;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.ShardCapacity;
import java.time.Duration;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

class CapacityTest {
    private static final long HEAP_BYTES = 100_000;
    private static final long UNLIMITED = ShardCapacity.UNLIMITED_BYTES;
    private static final ShardCapacity SMALL_HEAP = new ShardCapacity(HEAP_BYTES, HEAP_BYTES / 5, UNLIMITED, UNLIMITED);
    private static final ShardCapacity MEDIUM_HEAP =
            new ShardCapacity(5 * HEAP_BYTES, HEAP_BYTES, UNLIMITED, UNLIMITED);

    private final TestCluster cluster = new TestCluster(5);
    private final Principal runaway = cluster.createParticipant("runaway", null);
    private final Principal other = cluster.createParticipant("other", null);
    private final PrimitiveIterator.OfLong unusedAccountIds = LongStream.iterate(1_000, id -> id + 1)
            .filter(id -> TestCluster.SHARDING.getShard(id) == 0)
            .iterator();

    @BeforeEach
    void createAccounts() {
        cluster.createAccount(PAYER, "runaway", 1_000_000);
        cluster.createAccount(SAME_SHARD_PAYEE, "other", 1_000_000);
        cluster.createAccount(PAYEE, "other", 0);
    }

    @Test
    void leavesRoomForOthersAfterOneParticipantTakesAllItMayOfEveryResource() {
        setCapacity(SMALL_HEAP);

        floodUntilRefused(index ->
                new CreateTransfer(PAYER, "key" + index, PAYEE, 1, TIMEOUT_MILLIS, "r".repeat(255), true, true));
        floodUntilRefused(
                index -> new CreateAccount(unusedAccountIds.nextLong(), "EUR", null, 0, new Limits(index + 1, 0)));
        floodUntilRefused(index -> new CreateRefund(
                PAYER, "refund" + index, PAYEE, 1, new TransferId(1, index + 1, 0), 0, cluster.getTimeMillis()));

        assertThat(cluster.getOwner(0).machine.estimateTableBytes()).isBetween(HEAP_BYTES / 2, HEAP_BYTES);
        assertOthersAreServed();
    }

    @ParameterizedTest
    @ValueSource(strings = {"accounts holds refunds", "holds accounts refunds", "refunds accounts holds"})
    void admitsTheAccountsOfALargeParticipantAfterAnotherFloodsEachTableInTurn(String floods) {
        while (cluster.getOwner(0).machine.estimateTableBytes() < HEAP_BYTES / 4) {
            cluster.createAccount(unusedAccountIds.nextLong(), "other", 0);
        }
        setCapacity(SMALL_HEAP);

        for (String flood : floods.split(" ", -1)) {
            floodUntilRefused(index -> switch (flood) {
                case "accounts" -> new CreateAccount(unusedAccountIds.nextLong(), "EUR", null, 0, Limits.NONE);
                case "holds" -> createRequest("key" + index, PAYEE, 1, true);
                default ->
                    new CreateRefund(
                            PAYER,
                            "refund" + index,
                            PAYEE,
                            1,
                            new TransferId(1, index + 1, 0),
                            0,
                            cluster.getTimeMillis());
            });
        }

        assertOthersAreServed();
    }

    @Test
    void doesNotGiveTheRowsOfReleasedHoldsToLongTexts() {
        setCapacity(SMALL_HEAP);
        // The operator may fill the whole shard, as many participants together nearly can.
        for (String reference : List.of("", "r".repeat(255))) {
            int index = 0;
            while (cluster.awaitResponse(
                            Principal.OPERATOR,
                            new CreateTransfer(
                                    PAYER,
                                    reference.length() + "-" + index,
                                    PAYEE,
                                    1,
                                    TIMEOUT_MILLIS,
                                    reference,
                                    true,
                                    true))
                    instanceof Response.Transfer) {
                index++;
            }
            assertThat(cluster.submitRequest(new ReleaseHolds(0, "runaway", 1)))
                    .isEqualTo(new Response.ReleasedHolds(index, 0));
        }

        assertThat(cluster.getOwner(0).machine.estimateTableBytes())
                .isBetween(HEAP_BYTES * 9 / 10, HEAP_BYTES * 101 / 100);
    }

    @Test
    void returnsTheMemoryOfReleasedHoldsAndKeepsTheOpenOnes() {
        Response.Transfer kept = (Response.Transfer) cluster.awaitResponse(
                other, new CreateTransfer(SAME_SHARD_PAYEE, "kept", PAYEE, 7, 3_600_000, "text", true, true));
        setCapacity(new ShardCapacity(10 * HEAP_BYTES, 0, UNLIMITED, UNLIMITED));
        IntFunction<Request> holds = index -> new CreateTransfer(
                PAYER, cluster.getTimeMillis() + "-" + index, PAYEE, 1, 3_600_000, "r".repeat(255), true, true);
        for (int round = 0; round < 2; round++) {
            assertThat(floodUntilRefused(holds)).isGreaterThan(500);
            cluster.submitRequest(new ReleaseHolds(0, "runaway", 1));
            cluster.advanceTime(10_000);
            cluster.createAccount(unusedAccountIds.nextLong(), "other", 0);

            assertThat(cluster.getOwner(0).machine.estimateTableBytes()).isLessThan(HEAP_BYTES / 10);
            assertThat(cluster.getTransfer(kept.id())).isEqualTo(kept);
        }
        cluster.advanceTime(3_600_000);
        cluster.expireSagas();
        assertThat(cluster.getAccount(SAME_SHARD_PAYEE).held()).isZero();
    }

    @Test
    void returnsTheMemoryOfRefundCountersWithoutAFurtherRefund() {
        setCapacity(SMALL_HEAP);
        floodUntilRefused(index -> new CreateRefund(
                PAYER, "refund" + index, PAYEE, 1, new TransferId(1, index + 1, 0), 0, cluster.getTimeMillis()));
        assertThat(cluster.getOwner(0).machine.estimateTableBytes()).isGreaterThan(HEAP_BYTES / 4);

        cluster.advanceTime(Duration.ofMinutes(3).toMillis());
        assertOthersAreServed();

        assertThat(cluster.getOwner(0).machine.estimateTableBytes()).isLessThan(HEAP_BYTES / 10);
    }

    @Test
    void answersRetriesAndDecisionsOfAFullShardAndAdmitsAgainAfterARelease() {
        setCapacity(new ShardCapacity(UNLIMITED, 0, UNLIMITED, 20));
        Response.Transfer completed = cluster.runSaga(createRequest("completed", PAYEE, 1, false));
        Response.Transfer hold = cluster.runSaga(createRequest("hold", PAYEE, 1, true));

        assertThat(floodUntilRefused(index -> createRequest("key" + index, PAYEE, 1, true)))
                .isEqualTo(9);

        assertOthersAreServed();
        assertThat(cluster.submitRequest(runaway, createRequest("completed", PAYEE, 1, false)))
                .isEqualTo(completed);
        cluster.awaitResponse(other, new AcceptHold(hold.id(), 0));
        cluster.awaitResponse(
                other, new CreateTransfer(SAME_SHARD_PAYEE, "kept", PAYER, 7, TIMEOUT_MILLIS, null, true, true));
        assertProblem(cluster.submitRequest(runaway, new ReleaseHolds(0, "runaway", 1)), ErrorCode.FORBIDDEN);
        assertThat(cluster.submitRequest(new ReleaseHolds(0, "runaway", 1)))
                .isEqualTo(new Response.ReleasedHolds(9, 0));
        assertThat(cluster.getAccount(PAYER).held()).isZero();
        assertThat(cluster.getAccount(SAME_SHARD_PAYEE).held()).isEqualTo(7);
        assertThat(cluster.awaitResponse(runaway, createRequest("key9", PAYEE, 1, true)))
                .isInstanceOf(Response.Transfer.class);
    }

    @Test
    void keepsPayingOnAShardWhoseAccountsExceedItsCapacity() {
        setCapacity(new ShardCapacity(0, 10_000, UNLIMITED, UNLIMITED));

        assertProblem(
                cluster.submitRequest(new CreateAccount(unusedAccountIds.nextLong(), "EUR", null, 0, Limits.NONE)),
                ErrorCode.CAPACITY_EXCEEDED);
        cluster.createAccount(PAYER, "runaway", 1_000_000);
        assertThat(cluster.awaitResponse(runaway, createRequest("key", PAYEE, 1, false)))
                .isInstanceOf(Response.Transfer.class);
    }

    @Test
    void sharesTheDiskByRecentUseAndRefusesEveryoneWhenItIsFull() {
        setCapacity(new ShardCapacity(UNLIMITED, 0, 10_000, UNLIMITED));

        assertThat(floodUntilRefused(index -> createRequest("key" + index, PAYEE, 1, false)))
                .isBetween(50, 62);
        assertOthersAreServed();
        cluster.advanceTime(Duration.ofHours(2).toMillis());
        assertThat(cluster.awaitResponse(runaway, createRequest("later", PAYEE, 1, false)))
                .isInstanceOf(Response.Transfer.class);

        setCapacity(new ShardCapacity(UNLIMITED, 0, 0, UNLIMITED));
        assertProblem(cluster.submitRequest(new Deposit(PAYER, "deposit", 1)), ErrorCode.CAPACITY_EXCEEDED);
    }

    @Test
    @ExpectedToFail(value = "K25", withExceptions = MultipleFailuresError.class)
    void createsTheNextAccountOfAParticipantAfterAnotherHasRequestedItsId() {
        long nextId = unusedAccountIds.nextLong();
        cluster.submitRequest(runaway, new CreateAccount(nextId, "EUR", null, 0, Limits.NONE));

        Response response = cluster.submitRequest(other, new CreateAccount(nextId, "EUR", null, 0, Limits.NONE));

        assertAll(() -> assertThat(response).isInstanceOf(Response.Account.class));
    }

    @Test
    void admitsTheAccountsOfASmallParticipantAfterNineOthersHaveFlooded() {
        setCapacity(SMALL_HEAP);
        createNineParticipants().forEach(this::floodAccounts);

        assertThat(createAccounts(other, 10)).hasOnlyElementsOfType(Response.Account.class);
    }

    @Test
    @ExpectedToFail(value = "K25", withExceptions = MultipleFailuresError.class)
    void admitsTheAccountsOfASmallParticipantAfterNineOthersHaveFloodedForADayEach() {
        setCapacity(SMALL_HEAP);
        floodAccountsForADayEach(createNineParticipants());

        List<Response> responses = createAccounts(other, 10);

        assertAll(() -> assertThat(responses).hasOnlyElementsOfType(Response.Account.class));
    }

    @Test
    void admitsEveryAccountOfParticipantsThatFollowTheSizingRule() {
        setCapacity(SMALL_HEAP);

        // They leave a tenth of the heap free, which just exceeds the accounts of each.
        for (Principal participant : createNineParticipants()) {
            assertThat(createAccounts(participant, 105)).hasOnlyElementsOfType(Response.Account.class);
        }
    }

    @Test
    void admitsTheTransfersOfAnotherParticipantAfterAFloodOfADay() {
        floodDisk(24);

        assertThat(submitOtherTransfer()).isInstanceOf(Response.Transfer.class);
    }

    @Test
    @ExpectedToFail(value = "K25", withExceptions = MultipleFailuresError.class)
    void admitsTheTransfersOfAnotherParticipantAfterAFloodOfAWeek() {
        floodDisk(7 * 24);

        Response response = submitOtherTransfer();

        assertAll(() -> assertThat(response).isInstanceOf(Response.Transfer.class));
    }

    @Test
    @ExpectedToFail(value = "K25", withExceptions = MultipleFailuresError.class)
    void admitsTheHoldsOfASmallParticipantAfterNineOthersHaveFlooded() {
        List<Principal> flooders = createNineParticipants();
        List<Long> payers = createPayers(flooders.size());
        setCapacity(SMALL_HEAP);
        IntStream.range(0, flooders.size()).forEach(index -> floodHolds(flooders.get(index), payers.get(index)));

        List<Response> responses = IntStream.range(0, 10)
                .mapToObj(index -> createHold(other, SAME_SHARD_PAYEE, index))
                .toList();

        assertAll(() -> assertThat(responses).hasOnlyElementsOfType(Response.Transfer.class));
    }

    @Test
    void admitsATransferOfALightParticipantAfterManyFloodsOfHolds() {
        List<Principal> flooders = createParticipants(14);
        List<Long> payers = createPayers(flooders.size());
        setCapacity(MEDIUM_HEAP);

        IntStream.range(0, flooders.size()).forEach(index -> floodHolds(flooders.get(index), payers.get(index)));

        assertOthersAreServed();
    }

    @Test
    void admitsAnAccountOfALightParticipantAfterManyFloodsOfADay() {
        List<Principal> flooders = createParticipants(14);
        setCapacity(MEDIUM_HEAP);

        floodAccountsForADayEach(flooders);

        assertOthersAreServed();
    }

    /** Less than the reserve remains free, but more than any of them has. */
    @Test
    void admitsEveryHoldOfManyParticipantsThatFollowTheSizingRule() {
        List<Principal> participants = createParticipants(50);
        List<Long> payers = createPayers(participants.size());
        long holdBytes = measureHoldBytes();
        long heapBytes = cluster.getOwner(0).machine.estimateTableBytes() + 51 * 10 * holdBytes;
        setCapacity(new ShardCapacity(heapBytes, heapBytes / 5, UNLIMITED, UNLIMITED));

        for (int index = 0; index < 50 * 10; index++) {
            assertThat(createHold(participants.get(index / 10), payers.get(index / 10), index))
                    .isInstanceOf(Response.Transfer.class);
        }
    }

    private long measureHoldBytes() {
        long startBytes = cluster.getOwner(0).machine.estimateTableBytes();
        createHold(runaway, PAYER, 0);
        return cluster.getOwner(0).machine.estimateTableBytes() - startBytes;
    }

    private void floodAccountsForADayEach(List<Principal> flooders) {
        for (Principal flooder : flooders) {
            for (int hour = 0; hour < 24; hour += 2) {
                floodAccounts(flooder);
                cluster.advanceTime(Duration.ofHours(2).toMillis());
            }
        }
    }

    /** Creates an account for each participant of {@link #createParticipants}. */
    private List<Long> createPayers(int count) {
        List<Long> payers = Stream.generate(unusedAccountIds::next).limit(count).toList();
        IntStream.range(0, count)
                .forEach(index -> cluster.createAccount(payers.get(index), "flooder-" + index, 1_000_000));
        return payers;
    }

    private Response createHold(Principal principal, long payer, int index) {
        return cluster.awaitResponse(
                principal, new CreateTransfer(payer, "hold" + index, PAYEE, 1, 3_600_000, null, true, true));
    }

    private void floodHolds(Principal flooder, long payer) {
        for (int index = 0; ; index++) {
            if (createHold(flooder, payer, index) instanceof Response.Problem problem) {
                assertProblem(problem, ErrorCode.CAPACITY_EXCEEDED);
                return;
            }
        }
    }

    private List<Principal> createNineParticipants() {
        return createParticipants(9);
    }

    private List<Principal> createParticipants(int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> cluster.createParticipant("flooder-" + index, null))
                .toList();
    }

    private List<Response> createAccounts(Principal principal, int count) {
        return Stream.generate(() -> cluster.submitRequest(
                        principal, new CreateAccount(unusedAccountIds.nextLong(), "EUR", null, 0, Limits.NONE)))
                .limit(count)
                .toList();
    }

    private void floodAccounts(Principal flooder) {
        Response response;
        do {
            response = createAccounts(flooder, 1).getFirst();
        } while (response instanceof Response.Account);
        assertProblem(response, ErrorCode.CAPACITY_EXCEEDED);
    }

    /** Reports the free space as the nodes do, with 160 bytes for each transfer. */
    private void floodDisk(int hourCount) {
        long freeBytes = 10_000;
        for (int hour = 0; hour < hourCount; hour += 2) {
            setCapacity(new ShardCapacity(UNLIMITED, 0, freeBytes, UNLIMITED));
            String prefix = hour + "-";
            for (int index = 0;
                    cluster.awaitResponse(runaway, createRequest(prefix + index, PAYEE, 1, false))
                            instanceof Response.Transfer;
                    index++) {
                freeBytes = Math.max(0, freeBytes - 160);
                setCapacity(new ShardCapacity(UNLIMITED, 0, freeBytes, UNLIMITED));
            }
            cluster.advanceTime(Duration.ofHours(2).toMillis());
        }
    }

    private Response submitOtherTransfer() {
        return cluster.awaitResponse(
                other, new CreateTransfer(SAME_SHARD_PAYEE, "key", PAYEE, 1, TIMEOUT_MILLIS, null, false, true));
    }

    private void setCapacity(ShardCapacity capacity) {
        cluster.submitRequest(new SetCapacity(0, capacity));
    }

    /** Returns how many requests were admitted. */
    private int floodUntilRefused(IntFunction<Request> requestFactory) {
        for (int index = 0; index < 10_000; index++) {
            long sequence = cluster.getAccount(PAYER).sequence();
            if (cluster.awaitResponse(runaway, requestFactory.apply(index)) instanceof Response.Problem problem) {
                assertProblem(problem, ErrorCode.CAPACITY_EXCEEDED);
                assertThat(cluster.getAccount(PAYER).sequence()).isEqualTo(sequence);
                return index;
            }
        }
        throw new AssertionError("no request was refused");
    }

    private void assertOthersAreServed() {
        assertThat(cluster.awaitResponse(
                        other,
                        new CreateTransfer(SAME_SHARD_PAYEE, "key", PAYEE, 1, TIMEOUT_MILLIS, null, false, true)))
                .isInstanceOfSatisfying(
                        Response.Transfer.class,
                        transfer -> assertThat(transfer.state()).isEqualTo(TransferState.COMPLETED));
        assertThat(cluster.submitRequest(
                        other, new CreateAccount(unusedAccountIds.nextLong(), "EUR", null, 0, Limits.NONE)))
                .isInstanceOf(Response.Account.class);
    }
}
