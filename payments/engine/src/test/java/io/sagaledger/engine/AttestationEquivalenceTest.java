package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.SHARDING;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.engine.table.ApprovalTask;
import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.Limits;
import io.sagaledger.model.Metadata;
import io.sagaledger.model.ParticipantControls;
import io.sagaledger.model.ParticipantStatus;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.account.CreateAccount;
import io.sagaledger.model.operation.account.GetPositions;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.cluster.GetAudit;
import io.sagaledger.model.operation.fee.GetAccruedFees;
import io.sagaledger.model.operation.fee.SweepFees;
import io.sagaledger.model.operation.settings.PutFee;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.FindPayee;
import io.sagaledger.model.operation.transfer.RejectHold;
import io.sagaledger.model.operation.transfer.SubmitVerdict;
import io.sagaledger.model.operation.transfer.VoidHold;
import io.sagaledger.replica.machine.FeatureLevel;
import java.net.URL;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Applies the same random operations under the rules of level 4, which wait for each credit's reply, and of level 5 with attestations of any
 * age. Once the messages of an operation are delivered, clients and banks must see the same on both, except for times.
 */
class AttestationEquivalenceTest {
    private static final int OPERATION_COUNT = 300;
    private static final int ACCOUNT_COUNT = 8;
    private static final long FOREIGN_CURRENCY_ACCOUNT = ACCOUNT_COUNT + 1;
    private static final long MISSING_ACCOUNT = ACCOUNT_COUNT + 2;
    private static final String APPROVING_BANK = "north";
    private static final List<String> BANKS = List.of(APPROVING_BANK, "south", "west");
    private static final String URL = "https://bank.example/approvals";

    private final TestCluster replying = TestCluster.createAtLevel(FeatureLevel.LEVEL_4);
    private final TestCluster attesting = TestCluster.createAtLevel(FeatureLevel.LEVEL_5);
    private final Map<Long, List<Response.Attestation>> attestationsByPayee = new HashMap<>();
    private final List<TransferId> ids = new ArrayList<>();
    private int keyCount;
    private int immediateSettlementCount;

    @ParameterizedTest
    @MethodSource("listSeeds")
    void givesTheSameOutcomesBalancesFeesAndPositions(long seed) {
        var random = new Random(seed);
        createAccounts(random);

        for (int count = 0; count < OPERATION_COUNT; count++) {
            applyRandomOperation(random);
            assertEqualViews(this::describeOpenState);
        }
        advanceTime(TestCluster.TIMEOUT_MILLIS);

        assertEqualViews(this::describeOpenState);
        assertEqualViews(this::describeHistory);
        assertThat(immediateSettlementCount).isPositive();
    }

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("equivalence.seedCount", 5));
    }

    private void createAccounts(Random random) {
        BANKS.forEach(bank -> changeSettings(new PutParticipant(bank, Patch.ofAbsent(), "secret")));
        changeSettings(new PutParticipant(APPROVING_BANK, Patch.of(URL), "secret"));
        changeSettings(new PutFee("EUR", new Settings.FeeSchedule(1, 250)));
        for (long account = 1; account <= ACCOUNT_COUNT; account++) {
            Limits limits = random.nextInt(4) == 0 ? new Limits(80, 1_000) : Limits.NONE;
            submitRequest(new CreateAccount(account, "EUR", getBank(account), 300, limits));
        }
        submitRequest(new CreateAccount(FOREIGN_CURRENCY_ACCOUNT, "USD", null, 0, Limits.NONE));
        startTransfer(random);
    }

    private void applyRandomOperation(Random random) {
        TransferId id = ids.reversed().get(random.nextInt(Math.min(5, ids.size())));
        Response.Transfer recent = replying.getTransfer(id);
        long account = 1 + random.nextLong(ACCOUNT_COUNT);
        switch (random.nextInt(24)) {
            case 0, 1, 2, 3 -> submitRequest(new AcceptHold(id, random.nextLong(recent.amount() + 1)));
            case 4 -> submitRequest(random.nextBoolean() ? new RejectHold(id) : new VoidHold(id));
            case 5, 6, 7, 8 ->
                submitRequest(new SubmitVerdict(
                        id,
                        recent.creditApprovalRequested() ? ApprovalRole.PAYEE : ApprovalRole.PAYER,
                        random.nextInt(5) != 0,
                        replying.getEpoch(),
                        null));
            case 9 -> startRefund(recent, 1 + random.nextLong(recent.amount() + 1));
            case 10, 11 ->
                submitRequest(
                        new UpdateAccount(account, AccountStatus.values()[Math.max(0, random.nextInt(-3, 3))], null));
            case 12 -> changeBank(random);
            case 13 ->
                changeSettings(new PutFee("EUR", new Settings.FeeSchedule(random.nextInt(3), random.nextInt(500))));
            case 14 -> submitRequest(new SweepFees(account, "key" + ++keyCount, "EUR"));
            case 15 -> advanceTime(random.nextLong(TestCluster.TIMEOUT_MILLIS / 2));
            default -> startTransfer(random);
        }
    }

    /**
     * A saga that starts with a hint or an attestation asks the payee's bank before it learns that the payee has been closed, and any other
     * does not. Level 4 has both orders too, so no saga is open when a bank starts to approve credits.
     */
    private void changeBank(Random random) {
        Patch<String> creditUrl =
                random.nextInt(3) == 0 ? new Patch<>(true, random.nextBoolean() ? URL : null) : Patch.ofAbsent();
        if (creditUrl.value() != null) {
            advanceTime(TestCluster.TIMEOUT_MILLIS);
        }
        changeSettings(new PutParticipant(
                BANKS.get(random.nextInt(BANKS.size())),
                Patch.ofAbsent(),
                Patch.ofAbsent(),
                "secret",
                creditUrl,
                new ParticipantControls.Change(
                        random.nextInt(3) == 0 ? ParticipantStatus.SUSPENDED : ParticipantStatus.ACTIVE, null)));
    }

    private void startTransfer(Random random) {
        long payer = 1 + random.nextLong(ACCOUNT_COUNT);
        long payee = 1 + (payer + random.nextLong(MISSING_ACCOUNT - 1)) % MISSING_ACCOUNT;
        boolean hold = random.nextInt(3) == 0;
        CreateTransfer request = new CreateTransfer(
                        payer,
                        "key" + ++keyCount,
                        payee,
                        1 + random.nextLong(100),
                        TestCluster.TIMEOUT_MILLIS,
                        null,
                        hold,
                        true)
                .withOptions(null, TransferAttributes.of(Metadata.EMPTY, hold));
        List<Response.Attestation> attestations = attestationsByPayee.computeIfAbsent(payee, _ -> new ArrayList<>());
        attestations.add(findPayee(attesting, payee));
        // For the reason given at changeBank, a saga that waits for its payer's bank has a fresh lookup on both sides.
        Response.Attestation attestation = getBank(payer).equals(APPROVING_BANK) || random.nextBoolean()
                ? attestations.getLast()
                : attestations.get(random.nextInt(attestations.size()));
        submitRequests(request.withAttestation(findPayee(replying, payee)), request.withAttestation(attestation));
    }

    private static Response.Attestation findPayee(TestCluster cluster, long payee) {
        return (Response.Attestation) cluster.submitRequest(new FindPayee(payee));
    }

    private static String getBank(long account) {
        return BANKS.get((int) account % BANKS.size());
    }

    private void startRefund(Response.Transfer original, long amount) {
        if (original.state() == TransferState.COMPLETED && original.kind() != TransferKind.FEE_SWEEP) {
            String key = "key" + ++keyCount;
            submitRequests(
                    replying.createRefund(key, original, amount),
                    attesting.createRefund(key, attesting.getTransfer(original.id()), amount));
        }
    }

    private void submitRequest(Request request) {
        submitRequests(request, request);
    }

    private void submitRequests(Request replyingRequest, Request attestingRequest) {
        Response expected = replying.submitRequest(replyingRequest);
        Response actual = attesting.submitRequest(attestingRequest);
        if (expected instanceof Response.Transfer waiting && actual instanceof Response.Transfer transfer) {
            assertThat(transfer.id()).isEqualTo(waiting.id());
            if (waiting.state() == TransferState.CREDITING && transfer.state() == TransferState.COMPLETED) {
                immediateSettlementCount++;
            }
            if (!ids.contains(transfer.id())) {
                ids.add(transfer.id());
            }
        } else {
            assertThat(actual).isEqualTo(expected);
        }
        advanceTime(0);
    }

    private void changeSettings(Request.SettingsWrite change) {
        replying.changeSettings(change);
        attesting.changeSettings(change);
        advanceTime(0);
    }

    /** Also makes up for the time that a barrier has taken on one side. */
    private void advanceTime(long millis) {
        long timeMillis = Math.max(replying.getTimeMillis(), attesting.getTimeMillis()) + millis;
        for (TestCluster cluster : List.of(replying, attesting)) {
            cluster.deliverAllMessages();
            cluster.advanceTime(timeMillis - cluster.getTimeMillis());
            cluster.expireSagas();
            cluster.deliverAllMessages();
        }
    }

    private void assertEqualViews(Function<TestCluster, List<Object>> describer) {
        assertThat(describer.apply(attesting)).containsExactlyElementsOf(describer.apply(replying));
    }

    private List<Object> describeOpenState(TestCluster cluster) {
        List<Object> views = new ArrayList<>();
        LongStream.rangeClosed(1, FOREIGN_CURRENCY_ACCOUNT).forEach(account -> views.add(cluster.getAccount(account)));
        ids.reversed().stream().limit(10).forEach(id -> views.add(describeTransfer(cluster.getTransfer(id))));
        views.add(((Response.Positions) cluster.queryCut(new GetPositions(null))).listPositions());
        views.add(cluster.queryCut(new GetAccruedFees("EUR")));
        views.add(cluster.queryCut(new GetAudit(true)));
        for (int shard = 0; shard < SHARDING.shardCount(); shard++) {
            views.add(cluster.getOwner(shard).machine.listEndpointCalls().stream()
                    .map(ApprovalTask.class::cast)
                    .map(task -> List.of(task.type(), task.role(), task.id(), task.amount()))
                    .collect(Collectors.toSet()));
        }
        return views;
    }

    private List<Object> describeHistory(TestCluster cluster) {
        List<Object> views = new ArrayList<>();
        ids.forEach(id -> views.add(describeTransfer(cluster.getTransfer(id))));
        for (long account = 1; account <= ACCOUNT_COUNT; account++) {
            cluster.listEntries(account)
                    .forEach(entry -> views.add(Arrays.asList(
                            entry.sequence(),
                            entry.transferId(),
                            entry.type(),
                            entry.amount(),
                            entry.balance(),
                            entry.held())));
        }
        return views;
    }

    private static List<Object> describeTransfer(Response.Transfer transfer) {
        return Arrays.asList(
                transfer.id(),
                transfer.kind(),
                transfer.state(),
                transfer.reason(),
                transfer.capturedAmount(),
                transfer.fee(),
                transfer.payeeParticipantId(),
                transfer.creditApprovalRequested(),
                transfer.steps().stream().map(Step::name).toList());
    }
}
