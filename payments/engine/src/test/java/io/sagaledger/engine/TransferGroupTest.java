package io.sagaledger.engine;

import static io.sagaledger.engine.GroupFixture.PAYEES;
import static io.sagaledger.engine.GroupFixture.PAYERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Limits;
import io.sagaledger.model.ParticipantControls;
import io.sagaledger.model.ParticipantStatus;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.account.GetPositions;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.cluster.FencedWrite;
import io.sagaledger.model.operation.cluster.SetCapacity;
import io.sagaledger.model.operation.group.CreateTransferGroup;
import io.sagaledger.model.operation.group.GetTransferGroup;
import io.sagaledger.model.operation.settings.PutFee;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.GetTransfer;
import io.sagaledger.model.operation.transfer.ListEvents;
import io.sagaledger.model.operation.transfer.RejectHold;
import io.sagaledger.model.operation.transfer.SubmitVerdict;
import io.sagaledger.model.operation.transfer.VoidHold;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.ShardCapacity;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TransferGroupTest {
    private static final long[] THREE_SHARDS = {
        PAYERS[0], PAYEES[1], 10, PAYERS[1], PAYEES[2], 20, PAYERS[2], PAYEES[0], 30
    };

    private GroupFixture fixture = new GroupFixture();
    private TestCluster cluster = fixture.cluster;

    @AfterEach
    void checkLedger() {
        fixture.assertNothingOpen();
        cluster.auditTotals();
    }

    @Test
    void completesASplitWithAFeeAndEntriesForEachLeg() {
        cluster.changeSettings(new PutFee("EUR", new Settings.FeeSchedule(2, 0)));
        Response.GroupStatus group =
                fixture.runGroup("key", PAYERS[0], PAYEES[0], 10, PAYERS[0], PAYEES[1], 20, PAYERS[0], PAYEES[1], 20);

        assertOutcome(group, null, Response.GroupStatus.NO_LEG);
        cluster.assertBalances(PAYERS[0], 944, 0);
        assertThat(fixture.listBalances(PAYEES)).containsExactly(10L, 40L, 0L);
        assertThat(cluster.listEntries(PAYEES[1]))
                .extracting(AccountEntry::transferId)
                .isEqualTo(group.legIds().subList(1, 3));
        assertThat(fixture.listLegs(group)).allSatisfy(leg -> {
            assertThat(leg.fee()).isEqualTo(2);
            assertThat(leg.reference()).isEqualTo("order 7");
            assertThat(leg.metadata().toMap()).containsEntry("cart", "42");
            assertThat(leg.steps())
                    .extracting(Step::name)
                    .endsWith(Step.Name.COMMIT, Step.Name.CREDIT, Step.Name.SETTLE);
        });
        assertThat(((Response.EventPage) cluster.submitRequest(new ListEvents(0, 0, 10, true))).transfers())
                .isEqualTo(fixture.listLegs(group));
    }

    @Test
    void completesAGroupOnOneShardInOneCommit() {
        TransferId id = fixture.startGroup("key", PAYERS[0], PAYEES[0], 10, PAYERS[0], PAYEES[0], 20);

        assertThat(cluster.getOwner(0).outbox).isEmpty();
        assertOutcome(fixture.awaitOutcome(id), null, Response.GroupStatus.NO_LEG);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void compensatesEveryLegIfAnyPayerLacksFunds(int failingIndex) {
        long[] terms = THREE_SHARDS.clone();
        terms[3 * failingIndex + 2] = 1_001;
        assertCompensated(fixture.runGroup("key", terms), Reason.INSUFFICIENT_FUNDS, failingIndex);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void compensatesEveryLegIfAnyPayeeIsMissing(int failingIndex) {
        long[] terms = THREE_SHARDS.clone();
        terms[3 * failingIndex + 1] = 999;
        assertCompensated(fixture.runGroup("key", terms), Reason.PAYEE_NOT_FOUND, failingIndex);
    }

    @Test
    void countsAllLegsAgainstTheDailyLimitAndReturnsThemOnFailure() {
        cluster.submitRequest(new UpdateAccount(PAYERS[0], null, new Limits(Limits.UNLIMITED, 100)));

        assertCompensated(
                fixture.runGroup("first", PAYERS[0], PAYEES[1], 60, PAYERS[0], PAYEES[2], 41),
                Reason.LIMIT_EXCEEDED,
                1);
        assertOutcome(
                fixture.runGroup("second", PAYERS[0], PAYEES[1], 60, PAYERS[0], PAYEES[2], 40),
                null,
                Response.GroupStatus.NO_LEG);
    }

    @Test
    void creditsAPayeeThatWasClosedAfterItWasResolved() {
        TransferId id = fixture.startGroup("key", THREE_SHARDS);
        fixture.deliverUntil(() -> cluster.getOwner(1).machine.getStatistics().held() == 1);
        cluster.submitRequest(new UpdateAccount(PAYEES[2], AccountStatus.CLOSED, null));

        assertOutcome(fixture.awaitOutcome(id), null, Response.GroupStatus.NO_LEG);
        cluster.assertBalances(PAYEES[2], 20, 0);
    }

    /** Otherwise a cut could contain one credit, and no trace of the credit that the other shard is about to get. */
    @Test
    void commitsOnlyWhenTheBranchOfAShardWithOnlyAPayeeIsOpen() {
        TransferId id = fixture.startGroup("key", PAYERS[0], PAYEES[0], 10, PAYERS[1], PAYEES[2], 20);
        TestReplica.SentMessage opening = cluster.getOwner(0).outbox.removeLast();
        cluster.deliverAllMessages();

        assertThat(opening.destination()).isEqualTo(2);
        assertThat(cluster.getOwner(1).machine.getStatistics().held()).isEqualTo(1);
        assertThat(fixture.listBalances(PAYEES)).containsOnly(0L);
        cluster.getOwner(0).outbox.add(opening);
        assertOutcome(fixture.awaitOutcome(id), null, Response.GroupStatus.NO_LEG);
    }

    @Test
    void answersARetryWithTheSameGroupAndRefusesAnotherUseOfItsKey() {
        TransferId id = fixture.startGroup("key", THREE_SHARDS);
        assertThat(fixture.startGroup("key", THREE_SHARDS)).isEqualTo(id);
        Response.GroupStatus group = fixture.awaitOutcome(id);
        long[] otherTerms = THREE_SHARDS.clone();
        otherTerms[8]++;

        assertThat(fixture.runGroup("key", THREE_SHARDS)).isEqualTo(group);
        TestCluster.assertProblem(
                cluster.submitRequest(fixture.createRequest("key", otherTerms)), ErrorCode.IDEMPOTENCY_KEY_REUSED);
        TestCluster.assertProblem(
                cluster.submitRequest(createTransferLike(fixture.listLegs(group).getFirst())),
                ErrorCode.IDEMPOTENCY_KEY_REUSED);
        assertThat(fixture.listBalances(PAYEES)).containsExactly(30L, 10L, 20L);
        assertThat(cluster.runSaga(createTransferLike(fixture.listLegs(group).get(1)))
                        .id())
                .isNotIn(group.legIds());
    }

    private static CreateTransfer createTransferLike(Response.Transfer leg) {
        return new CreateTransfer(
                        leg.payer(),
                        leg.key(),
                        leg.payee(),
                        leg.amount(),
                        TestCluster.TIMEOUT_MILLIS,
                        leg.reference(),
                        false,
                        true)
                .withOptions(null, TransferAttributes.of(leg.metadata(), false));
    }

    @Test
    void showsAPayeesParticipantItsLegButNotTheGroupAndLetsItRefund() {
        Response.GroupStatus group = fixture.runGroup("key", THREE_SHARDS);
        var leg = (Response.Transfer) cluster.submitRequest(
                fixture.shop, new GetTransfer(group.legIds().get(1), true));

        TestCluster.assertProblem(
                cluster.submitRequest(fixture.shop, new GetTransferGroup(group.id(), false, true)),
                ErrorCode.TRANSFER_NOT_FOUND);
        assertThat(cluster.runSaga(cluster.createRefund("first", leg, 20)).reason())
                .isNull();
        assertThat(cluster.runSaga(cluster.createRefund("second", leg, 1)).reason())
                .isEqualTo(Reason.REFUND_EXCEEDS_CAPTURED);
    }

    @Test
    void showsALegToItsPayeesParticipantAsSoonAsItIsCredited() {
        fixture.startGroup("key", THREE_SHARDS);
        fixture.deliverUntil(() -> cluster.getAccount(PAYEES[1]).balance() > 0);
        TransferId credited = cluster.listEntries(PAYEES[1]).getLast().transferId();

        assertThat(cluster.awaitResponse(fixture.shop, new GetTransfer(credited, true)))
                .isInstanceOf(Response.Transfer.class);
    }

    @Test
    void refusesAPayerOfAnotherParticipantUnlessTheOperatorSendsIt() {
        CreateTransferGroup request = fixture.createRequest("key", PAYERS[0], PAYEES[1], 10, PAYEES[1], PAYERS[0], 10);

        TestCluster.assertProblem(cluster.submitRequest(fixture.bank, request), ErrorCode.FORBIDDEN);
        TransferId id = cluster.runSaga(request).attributes().group().groupId();
        TestCluster.assertProblem(
                cluster.submitRequest(fixture.bank, new GetTransferGroup(id, false, true)),
                ErrorCode.TRANSFER_NOT_FOUND);
    }

    @Test
    void cancelsTheApprovedLegsIfTheBankDeclinesOne() {
        Response.GroupStatus open = startGroupWithUnapprovedLeg(2);
        cluster.submitRequest(new SubmitVerdict(open.legIds().get(2), false, cluster.getEpoch()));

        assertCompensated(fixture.awaitOutcome(open.id()), Reason.DECLINED, 2);
        assertThat(cluster.getOwner(1).machine.listEndpointCalls()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void asksBothBanksAboutEachLegAndTellsThePayeesBankTheOutcome(boolean lastApproved) {
        Response.GroupStatus open = startApprovingGroup();
        cluster.changeSettings(new PutParticipant(
                "shop", Patch.ofAbsent(), Patch.ofAbsent(), "secret", Patch.of("http://shop.example/approve")));
        for (ApprovalRole role : List.of(ApprovalRole.PAYER, ApprovalRole.PAYEE)) {
            for (TransferId leg : open.legIds()) {
                cluster.advanceTime(1);
                cluster.changeOwners();
                boolean approved = lastApproved
                        || role == ApprovalRole.PAYER
                        || !leg.equals(open.legIds().getLast());
                cluster.awaitResponse(
                        role == ApprovalRole.PAYER ? fixture.bank : fixture.shop,
                        new SubmitVerdict(leg, role, approved, cluster.getEpoch(), approved ? null : "AC04"));
            }
        }

        assertOutcome(
                fixture.awaitOutcome(open.id()),
                lastApproved ? null : Reason.PAYEE_DECLINED,
                lastApproved ? Response.GroupStatus.NO_LEG : 2);
        assertThat(cluster.getOwner(1).tasks)
                .filteredOn(task -> task.role() == ApprovalRole.PAYEE && task.isNotice())
                .singleElement()
                .satisfies(notice -> {
                    assertThat(notice.description().reason()).isEqualTo(lastApproved ? null : Reason.GROUP_FAILED);
                    assertThat(notice.description().details().attributes().getReasonCode())
                            .isNull();
                });
    }

    @Test
    void expiresALegThatHasVotedOnlyThroughItsCoordinator() {
        Response.GroupStatus open = startGroupWithUnapprovedLeg(2);
        cluster.advanceTime(TestCluster.TIMEOUT_MILLIS);
        cluster.expireSagas();

        assertThat(fixture.listLegs(open).get(1).state()).isEqualTo(TransferState.HELD);
        assertOutcome(fixture.awaitOutcome(open.id()), Reason.EXPIRED, 2);
        assertThat(fixture.listLegs(open)).extracting(Response.Transfer::reason).containsOnly(Reason.EXPIRED);
    }

    @ParameterizedTest
    @CsvSource({"0,0", "0,2", "1,0", "1,1", "1,2"})
    void namesTheFirstLegThatWasNotReadyWhicheverTimerFiresFirst(int firstUnreadyIndex, int firstExpiringShard) {
        Response.GroupStatus open = startApprovingGroup();
        cluster.awaitResponse(
                fixture.bank, new SubmitVerdict(open.legIds().get(1 - firstUnreadyIndex), true, cluster.getEpoch()));
        cluster.advanceTime(TestCluster.TIMEOUT_MILLIS);
        cluster.applyEntry(firstExpiringShard, replica -> replica.machine.applyTimers(cluster.getEpoch(), 1));

        assertOutcome(fixture.awaitOutcome(open.id()), Reason.EXPIRED, firstUnreadyIndex);
    }

    @ParameterizedTest
    @CsvSource({"bank,PAYER_SUSPENDED", "shop,PAYEE_SUSPENDED"})
    void abortsAnUndecidedGroupWithAHeldLegOfASuspendedParticipant(String participant, Reason expectedReason) {
        fixture = new GroupFixture();
        cluster = fixture.cluster;
        cluster.createParticipant("slow", "http://slow.example/approve");
        cluster.createAccount(900, "slow", 100);
        cluster.createAccount(901, null, 0);
        var firstLeg = (Response.Transfer)
                cluster.submitRequest(fixture.createRequest("key", PAYERS[0], PAYEES[1], 10, 900, 901, 10));
        cluster.deliverAllMessages();
        var open = (Response.GroupStatus) cluster.submitRequest(
                new GetTransferGroup(firstLeg.attributes().group().groupId(), false, true));
        assertThat(fixture.listLegs(open))
                .extracting(Response.Transfer::state)
                .containsExactly(TransferState.HELD, TransferState.APPROVING);

        cluster.changeSettings(createSuspension(participant));
        cluster.awaitResponse(
                Principal.OPERATOR, new SubmitVerdict(open.legIds().getLast(), true, cluster.getEpoch()));

        assertOutcome(
                (Response.GroupStatus) cluster.submitRequest(new GetTransferGroup(open.id(), false, true)),
                expectedReason,
                0);
        assertThat(fixture.listBalances(PAYEES)).containsOnly(0L);
    }

    @ParameterizedTest
    @CsvSource({"false,PAYEE_DECLINED,0", "true,,10"})
    void abortsAnUndecidedGroupWhoseLegHasSkippedANewCreditApproval(
            boolean changesOtherParticipant, Reason expectedReason, long expectedBalance) {
        fixture = new GroupFixture();
        cluster = fixture.cluster;
        cluster.createParticipant("slow", "http://slow.example/approve");
        cluster.createAccount(900, "slow", 100);
        cluster.createAccount(901, null, 0);
        var firstLeg = (Response.Transfer)
                cluster.submitRequest(fixture.createRequest("key", PAYERS[0], PAYEES[1], 10, 900, 901, 10));
        cluster.deliverAllMessages();
        var open = (Response.GroupStatus) cluster.submitRequest(
                new GetTransferGroup(firstLeg.attributes().group().groupId(), false, true));

        cluster.changeSettings(createCreditApproval(changesOtherParticipant ? "bank" : "shop"));
        cluster.awaitResponse(
                Principal.OPERATOR, new SubmitVerdict(open.legIds().getLast(), true, cluster.getEpoch()));

        assertThat(((Response.GroupStatus) cluster.submitRequest(new GetTransferGroup(open.id(), false, true)))
                        .reason())
                .isEqualTo(expectedReason);
        cluster.assertBalances(PAYEES[1], expectedBalance, 0);
    }

    /** Each seed delivers the messages of a group and of the change in another order. Nobody answers a request for approval. */
    @Test
    void creditsNothingAfterANewCreditApprovalIsAcknowledged() {
        Set<List<Long>> outcomes = new HashSet<>();
        for (int seed = 0; seed < 100; seed++) {
            Random random = new Random(seed);
            fixture = new GroupFixture();
            cluster = fixture.cluster;
            fixture.startGroup("key", THREE_SHARDS);
            random.ints(random.nextInt(60), 0, 3).forEach(cluster::deliverMessage);

            CompletableFuture<Response> change = cluster.startRequest(Principal.OPERATOR, createCreditApproval("shop"));
            for (int turn = 0; !change.isDone(); turn++) {
                assertThat(turn).as("seed=%d", seed).isLessThan(10_000);
                cluster.deliverMessage(
                        random.nextInt(TestCluster.SHARDING.getGroupCount()),
                        random.nextInt(TestCluster.SHARDING.getGroupCount()));
            }
            List<Long> acknowledgedBalances = fixture.listBalances(PAYEES);
            cluster.deliverAllMessages();

            assertThat(fixture.listBalances(PAYEES)).as("seed=%d", seed).isEqualTo(acknowledgedBalances);
            outcomes.add(acknowledgedBalances);
            cluster.advanceTime(TestCluster.TIMEOUT_MILLIS);
            cluster.expireSagas();
        }
        assertThat(outcomes).hasSize(2);
    }

    private static PutParticipant createCreditApproval(String name) {
        return new PutParticipant(
                name, Patch.ofAbsent(), Patch.ofAbsent(), "secret", Patch.of("http://credits.example/approve"));
    }

    /** Each seed delivers the messages of a group and of a suspension in another order. */
    @Test
    void creditsNothingAfterASuspensionIsAcknowledged() {
        Set<TransferState> outcomes = EnumSet.noneOf(TransferState.class);
        for (int seed = 0; seed < 100; seed++) {
            Random random = new Random(seed);
            fixture = new GroupFixture();
            cluster = fixture.cluster;
            TransferId groupId = fixture.startGroup("key", THREE_SHARDS);
            random.ints(random.nextInt(60), 0, 3).forEach(cluster::deliverMessage);

            CompletableFuture<Response> suspension = cluster.startRequest(Principal.OPERATOR, createSuspension("shop"));
            for (int turn = 0; !suspension.isDone(); turn++) {
                assertThat(turn).as("seed=%d", seed).isLessThan(10_000);
                cluster.deliverMessage(random.nextInt(TestCluster.SHARDING.getGroupCount()));
            }
            List<Long> acknowledgedBalances = fixture.listBalances(PAYEES);
            outcomes.add(fixture.awaitOutcome(groupId).state());

            assertThat(fixture.listBalances(PAYEES)).as("seed=%d", seed).isEqualTo(acknowledgedBalances);
        }
        assertThat(outcomes).containsExactlyInAnyOrder(TransferState.COMPLETED, TransferState.COMPENSATED);
    }

    @Test
    void expiresAGroupWhoseLastVoteArrivesAtItsDeadline() {
        Response.GroupStatus open = startGroupWithUnapprovedLeg(2);
        cluster.submitRequest(new SubmitVerdict(open.legIds().get(2), true, cluster.getEpoch()));
        fixture.deliverUntil(() -> fixture.listLegs(open).get(2).state() == TransferState.HELD);
        cluster.advanceTime(TestCluster.TIMEOUT_MILLIS);

        assertOutcome(fixture.awaitOutcome(open.id()), Reason.EXPIRED, 2);
    }

    @Test
    void abortsAnUndecidedGroupWhenTheOperatorFreezesAPayerThatHasVoted() {
        Response.GroupStatus open = startGroupWithUnapprovedLeg(2);
        cluster.awaitResponse(Principal.OPERATOR, new UpdateAccount(PAYERS[1], AccountStatus.FROZEN, null));

        assertOutcome(fixture.awaitOutcome(open.id()), Reason.PAYER_FROZEN, 1);
        assertThat(fixture.listBalances(PAYERS)).containsOnly(GroupFixture.OPENING_BALANCE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acknowledgesAFreezeOnlyOnceTheGroupsOfItsVotedLegsAreDecided(boolean commitsFirst) {
        Response.GroupStatus open = startGroupWithUnapprovedLeg(2);
        var freeze =
                new FencedWrite(new UpdateAccount(PAYERS[1], AccountStatus.FROZEN, null), Long.MAX_VALUE, "freeze");
        if (commitsFirst) {
            cluster.submitRequest(new SubmitVerdict(open.legIds().get(2), true, cluster.getEpoch()));
            fixture.deliverUntil(() -> fixture.listLegs(open).get(2).state() == TransferState.HELD);
        }
        CompletableFuture<Response> response = cluster.startRequest(Principal.OPERATOR, freeze);

        assertThat(response).isNotDone();
        assertThat(cluster.submitRequest(freeze)).as("retry is submitted again").isNull();
        if (commitsFirst) {
            cluster.deliverMessage(2);
        }
        fixture.deliverUntil(response::isDone);

        assertThat(fixture.listLegs(open).get(1).state())
                .isEqualTo(commitsFirst ? TransferState.CREDITING : TransferState.COMPENSATED);
        assertThat(List.of(response.join(), cluster.submitRequest(freeze)))
                .hasOnlyElementsOfType(Response.Account.class);
        assertThat(fixture.awaitOutcome(open.id()).reason()).isEqualTo(commitsFirst ? null : Reason.PAYER_FROZEN);
    }

    @Test
    void acknowledgesAFreezeAtOnceIfItsShardIsTheCoordinator() {
        Response.GroupStatus open = startGroupWithUnapprovedLeg(2);

        assertThat(cluster.startRequest(Principal.OPERATOR, new UpdateAccount(PAYERS[0], AccountStatus.FROZEN, null)))
                .isDone();
        assertOutcome(fixture.awaitOutcome(open.id()), Reason.PAYER_FROZEN, 0);
    }

    /** Otherwise one participant's waiting groups would add to the cost of every audit and of everybody's positions. */
    @Test
    void capturesNoUndecidedGroupForACutOfAllShards() {
        Response.GroupStatus open = startGroupWithUnapprovedLeg(2);

        for (int shard = 0; shard < PAYERS.length; shard++) {
            TestReplica owner = cluster.getOwner(shard);
            assertThat(owner.resolveResult(owner.machine.captureCut(fixture.shop, new GetPositions(null)))
                            .join())
                    .isInstanceOf(Response.Positions.class);
        }
        cluster.submitRequest(new SubmitVerdict(open.legIds().get(2), true, cluster.getEpoch()));
    }

    @Test
    void letsNoDecisionOnAHoldEndALegThatHasVoted() {
        Response.GroupStatus open = startGroupWithUnapprovedLeg(2);
        TransferId voted = open.legIds().get(1);

        for (Request decision : List.of(new AcceptHold(voted, 0), new RejectHold(voted), new VoidHold(voted))) {
            TestCluster.assertProblem(cluster.submitRequest(decision), ErrorCode.INVALID_STATE);
        }
        cluster.submitRequest(new SubmitVerdict(voted, false, cluster.getEpoch()));
        cluster.submitRequest(new SubmitVerdict(open.legIds().get(2), true, cluster.getEpoch()));
        assertOutcome(fixture.awaitOutcome(open.id()), null, Response.GroupStatus.NO_LEG);
    }

    @Test
    void refusesAGroupForWhichAnyShardLacksCapacity() {
        cluster.startRequest(
                        Principal.OPERATOR,
                        new SetCapacity(
                                1,
                                new ShardCapacity(ShardCapacity.UNLIMITED_BYTES, 0, ShardCapacity.UNLIMITED_BYTES, 1)))
                .join();

        TestCluster.assertProblem(
                cluster.submitRequest(
                        fixture.bank, fixture.createRequest("first", PAYERS[1], PAYEES[0], 1, PAYERS[1], PAYEES[0], 1)),
                ErrorCode.CAPACITY_EXCEEDED);
        assertOutcome(
                fixture.runGroup("second", PAYERS[0], PAYEES[0], 1, PAYERS[1], PAYEES[0], 1, PAYERS[1], PAYEES[0], 1),
                Reason.CAPACITY_EXCEEDED,
                1);
        assertThat(fixture.listBalances(PAYERS)).containsOnly(GroupFixture.OPENING_BALANCE);
    }

    @Test
    void refusesOnlyTheParticipantThatHasTooManyOpenLegs() {
        fixture = new GroupFixture(null, new TestCluster(Integer.MAX_VALUE));
        cluster = fixture.cluster;
        long[] terms = IntStream.range(0, CreateTransferGroup.MAX_LEG_COUNT)
                .boxed()
                .flatMapToLong(index -> LongStream.of(PAYERS[index == 0 ? 0 : 1], PAYEES[1], 1))
                .toArray();
        int admittedCount = 0;
        while (cluster.submitRequest(fixture.bank, fixture.createRequest("key" + admittedCount, terms))
                instanceof Response.Transfer) {
            assertThat(++admittedCount).isLessThan(100);
        }

        assertThat(admittedCount).isGreaterThan(70);
        TestCluster.assertProblem(
                cluster.submitRequest(fixture.bank, fixture.createRequest("next", terms)), ErrorCode.OVERLOADED);
        assertThat(cluster.submitRequest(fixture.bank, fixture.createRequest("key0", terms)))
                .isInstanceOf(Response.Transfer.class);
        assertThat(cluster.submitRequest(
                        fixture.shop, fixture.createRequest("key", PAYEES[0], PAYERS[1], 1, PAYEES[0], PAYERS[2], 1)))
                .isInstanceOf(Response.Transfer.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void slowsABurstOfGroupsBeforeTheirCommonShardMustFailThem(boolean commonPayer) {
        fixture = new GroupFixture(null, new TestCluster(Integer.MAX_VALUE));
        cluster = fixture.cluster;
        var capacity = new ShardCapacity(200_000, 0, ShardCapacity.UNLIMITED_BYTES, ShardCapacity.UNLIMITED_BYTES);
        List<TransferId> ids = new ArrayList<>();
        for (int shard = 0; shard < PAYERS.length; shard++) {
            cluster.startRequest(Principal.OPERATOR, new SetCapacity(shard, capacity))
                    .join();
            long[] terms = {PAYERS[shard], PAYEES[0], 1, commonPayer ? PAYERS[1] : PAYERS[shard], PAYEES[1], 1};
            while (cluster.submitRequest(fixture.bank, fixture.createRequest("key" + ids.size(), terms))
                    instanceof Response.Transfer leg) {
                ids.add(leg.attributes().group().groupId());
            }
        }

        assertThat(ids)
                .hasSizeGreaterThan(30)
                .extracting(id -> fixture.awaitOutcome(id).state())
                .containsOnly(TransferState.COMPLETED);
    }

    private static PutParticipant createSuspension(String name) {
        return new PutParticipant(
                name,
                Patch.ofAbsent(),
                Patch.ofAbsent(),
                "secret",
                Patch.ofAbsent(),
                new ParticipantControls.Change(ParticipantStatus.SUSPENDED, null));
    }

    private Response.GroupStatus startApprovingGroup() {
        fixture = new GroupFixture("http://bank.example/approve");
        cluster = fixture.cluster;
        var open = (Response.GroupStatus) cluster.awaitResponse(
                fixture.bank, new GetTransferGroup(fixture.startGroup("key", THREE_SHARDS), false, true));
        assertThat(open.state()).isEqualTo(TransferState.APPROVING);
        return open;
    }

    private Response.GroupStatus startGroupWithUnapprovedLeg(int legIndex) {
        Response.GroupStatus open = startApprovingGroup();
        for (TransferId leg : open.legIds()) {
            if (!leg.equals(open.legIds().get(legIndex))) {
                cluster.awaitResponse(fixture.bank, new SubmitVerdict(leg, true, cluster.getEpoch()));
            }
        }
        return open;
    }

    private static void assertOutcome(Response.GroupStatus group, Reason expectedReason, int expectedLegIndex) {
        assertThat(group)
                .extracting(
                        Response.GroupStatus::state, Response.GroupStatus::reason, Response.GroupStatus::failedLegIndex)
                .containsExactly(
                        expectedReason == null ? TransferState.COMPLETED : TransferState.COMPENSATED,
                        expectedReason,
                        expectedLegIndex);
    }

    private void assertCompensated(Response.GroupStatus group, Reason expectedReason, int expectedLegIndex) {
        assertOutcome(group, expectedReason, expectedLegIndex);
        assertThat(fixture.listLegs(group))
                .allSatisfy(leg -> assertThat(leg.reason())
                        .isEqualTo(
                                leg.attributes().group().legIndex() == expectedLegIndex
                                        ? expectedReason
                                        : Reason.GROUP_FAILED));
        assertThat(fixture.listBalances(PAYERS)).containsOnly(GroupFixture.OPENING_BALANCE);
        assertThat(fixture.listBalances(PAYEES)).containsOnly(0L);
    }
}
