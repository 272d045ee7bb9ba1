package io.sagaledger.simulator.workload;

import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.GroupLeg;
import io.sagaledger.model.Limits;
import io.sagaledger.model.Metadata;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.account.GetAccount;
import io.sagaledger.model.operation.account.GetAccounts;
import io.sagaledger.model.operation.account.GetPositions;
import io.sagaledger.model.operation.account.ListAccounts;
import io.sagaledger.model.operation.account.ListEntries;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.account.Withdraw;
import io.sagaledger.model.operation.cluster.GetAudit;
import io.sagaledger.model.operation.cluster.GetStatus;
import io.sagaledger.model.operation.fee.GetAccruedFees;
import io.sagaledger.model.operation.fee.SweepFees;
import io.sagaledger.model.operation.group.CreateTransferGroup;
import io.sagaledger.model.operation.settings.CreateToken;
import io.sagaledger.model.operation.settings.GetSettings;
import io.sagaledger.model.operation.settings.PutFee;
import io.sagaledger.model.operation.settings.RevokeToken;
import io.sagaledger.model.operation.transfer.CreateRefund;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.FindTransfer;
import io.sagaledger.model.operation.transfer.GetTransfer;
import io.sagaledger.model.operation.transfer.ListEvents;
import io.sagaledger.model.operation.transfer.ListHolds;
import io.sagaledger.simulator.runtime.Randoms;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Generates requests. Each seed has its own mix, in which some kinds of request are absent. */
final class RequestGenerator {
    private static final long MIN_TIMEOUT_MILLIS = 200;
    private static final long MAX_TIMEOUT_MILLIS = 5000;

    private static final int MAX_METADATA_VALUE_LENGTH = 2_000;
    private static final int HOLD_PAGE_SIZE = 100;
    private static final int MAX_LEG_COUNT = 4;
    private static final List<Limits> LIMITS = List.of(
            Limits.NONE, new Limits(40, Limits.UNLIMITED), new Limits(50, Limits.UNLIMITED), new Limits(50, 400));

    private final SplittableRandom random;
    private final WorkloadFixture fixture;
    private final int shardCount;
    private final List<Supplier<Request>> weightedFactories = new ArrayList<>();
    private final List<Request.KeyedWrite> keyedWrites = new ArrayList<>();
    private int keyCount;

    RequestGenerator(SplittableRandom random, WorkloadFixture fixture, int shardCount) {
        this.random = random;
        this.fixture = fixture;
        this.shardCount = shardCount;
        addFactory(24, () -> createTransfer(false));
        addFactory(3, () -> new Deposit(fixture.chooseAccount(), createKey(), generateAmount()));
        addOptionalWrites();
        addOptionalReads();
    }

    private void addOptionalWrites() {
        addOptionalFactory(16, () -> createTransfer(true));
        addOptionalFactory(8, this::createGroup);
        addOptionalFactory(2, () -> new Withdraw(fixture.chooseAccount(), createKey(), generateAmount()));
        addOptionalFactory(6, () -> deriveFromEarlierWrite(this::createRetry));
        addOptionalFactory(2, () -> new SweepFees(fixture.chooseAccount(), createKey(), WorkloadFixture.CURRENCY));
        addOptionalFactory(
                2, () -> new UpdateAccount(fixture.chooseAccount(), null, Randoms.chooseElement(random, LIMITS)));
        addOptionalFactory(
                2, () -> deriveFromEarlierWrite(write -> new Deposit(write.account(), write.key(), generateAmount())));
        addOptionalFactory(
                2,
                () -> new UpdateAccount(
                        fixture.chooseAccount(),
                        random.nextInt(3) == 0 ? chooseRestrictedStatus() : AccountStatus.OPEN,
                        null));
        addOptionalFactory(
                1,
                () -> new PutFee(
                        WorkloadFixture.CURRENCY, new Settings.FeeSchedule(random.nextInt(3), random.nextInt(1000))));
        addOptionalFactory(1, fixture::createRandomStatusChange);
        addOptionalFactory(1, fixture::createRangeViolation);
        addOptionalFactory(1, () -> new CreateToken(WorkloadFixture.PLAIN_PARTICIPANT, createKey()));
        addOptionalFactory(
                1,
                () -> new RevokeToken(
                        WorkloadFixture.PLAIN_PARTICIPANT,
                        fixture.chooseToken(WorkloadFixture.PLAIN_PARTICIPANT).tokenId()));
    }

    private void addOptionalReads() {
        addOptionalFactory(8, () -> new GetAccount(fixture.chooseAccount(), chooseConfirmedRead()));
        addOptionalFactory(
                3, () -> new ListEntries(fixture.chooseAccount(), random.nextInt(1, 30), 0, chooseConfirmedRead()));
        addOptionalFactory(
                4,
                () -> deriveFromEarlierWrite(write ->
                        new FindTransfer(write.account(), chooseSpelling(write.key()), chooseConfirmedRead())));
        addOptionalFactory(
                1,
                () -> new ListEvents(
                        random.nextInt(shardCount),
                        0,
                        random.nextInt(1, 30),
                        chooseConfirmedRead(),
                        random.nextBoolean()));
        addOptionalFactory(2, () -> new GetAccruedFees(WorkloadFixture.CURRENCY));
        addOptionalFactory(2, () -> createHoldQuery(random.nextInt(shardCount), fixture.chooseAccount()));
        addOptionalFactory(3, () -> new GetAccounts(fixture.chooseAccounts()));
        addOptionalFactory(1, () -> new GetPositions(null));
        addOptionalFactory(
                1, () -> new ListAccounts(random.nextInt(shardCount), 1, ListAccounts.MAX_PAGE_SIZE, null, true));
        addOptionalFactory(2, () -> new GetAudit(random.nextBoolean()));
        addOptionalFactory(1, () -> random.nextBoolean() ? new GetSettings(true) : new GetStatus());
    }

    Request createRequest() {
        Request request = Randoms.chooseElement(random, weightedFactories).get();
        if (request instanceof Request.KeyedWrite write) {
            keyedWrites.add(write);
        }
        return request;
    }

    CreateRefund createRefund(Response.Transfer original) {
        return new CreateRefund(
                original.payee(),
                createKey(),
                original.payer(),
                1 + random.nextLong(original.capturedAmount()),
                original.id(),
                original.capturedAmount(),
                original.steps().getLast().timeMillis());
    }

    /** Returns a confirmed read that must reflect {@code transfer}. */
    Request createDependentRead(Response.Transfer transfer) {
        boolean credited = transfer.state() == TransferState.COMPLETED && transfer.kind() != TransferKind.WITHDRAWAL;
        return credited && random.nextBoolean()
                ? new GetAccount(transfer.payee(), true)
                : new GetTransfer(transfer.id(), true);
    }

    /** Returns a query of all holds of {@code shard}, or of those of {@code account}. */
    ListHolds createHoldQuery(int shard, long account) {
        return new ListHolds(shard, 1, HOLD_PAGE_SIZE, random.nextBoolean() ? 0 : account, null, chooseConfirmedRead());
    }

    AccountStatus chooseRestrictedStatus() {
        return random.nextInt(3) == 0 ? AccountStatus.CLOSED : AccountStatus.FROZEN;
    }

    private Request createRetry(Request.KeyedWrite write) {
        return write instanceof CreateTransfer request
                ? new CreateTransfer(
                                request.account(),
                                chooseSpelling(request.key()),
                                request.payee(),
                                request.amount(),
                                request.timeoutMillis(),
                                request.reference(),
                                request.hold(),
                                request.waitForOutcome())
                        .withOptions(
                                request.currency(),
                                random.nextInt(6) == 0 ? generateAttributes(request.hold()) : request.attributes())
                : write;
    }

    /** Returns the bare or the quoted form of a key in either form. */
    private String chooseSpelling(String spelling) {
        String key = spelling.replace("\"", "");
        return random.nextBoolean() ? key : '"' + key + '"';
    }

    private Request createTransfer(boolean hold) {
        long payer = fixture.chooseAccount();
        return createTransfer(payer, fixture.choosePayee(payer), hold);
    }

    /** Returns a payment from any other account. */
    CreateTransfer createPayment(long payee, boolean hold) {
        return createTransfer(fixture.chooseOtherAccount(payee), payee, hold);
    }

    private CreateTransfer createTransfer(long payer, long payee, boolean hold) {
        long timeoutMillis = Randoms.generateLogUniform(random, MIN_TIMEOUT_MILLIS, MAX_TIMEOUT_MILLIS);
        return new CreateTransfer(
                        payer,
                        chooseSpelling(createKey()),
                        payee,
                        generateAmount(),
                        timeoutMillis,
                        random.nextBoolean() ? null : "invoice " + keyCount,
                        hold,
                        random.nextInt(4) != 0)
                .withOptions(null, generateAttributes(hold));
    }

    private TransferAttributes generateAttributes(boolean hold) {
        Metadata metadata = random.nextInt(3) == 0
                ? Metadata.of(Map.of("order-" + keyCount, "x".repeat((int)
                                Randoms.generateLogUniform(random, 1, MAX_METADATA_VALUE_LENGTH))))
                : Metadata.EMPTY;
        return TransferAttributes.of(metadata, hold && random.nextBoolean());
    }

    /** Returns a split, or legs between any accounts. */
    private Request createGroup() {
        boolean split = random.nextInt(3) == 0;
        int legCount = random.nextInt(CreateTransferGroup.MIN_LEG_COUNT, MAX_LEG_COUNT + 1);
        List<GroupLeg> legs = new ArrayList<>();
        for (long payer = fixture.chooseAccount();
                legs.size() < legCount;
                payer = split ? payer : fixture.chooseAccount()) {
            legs.add(new GroupLeg(
                    legs.size(),
                    payer,
                    fixture.choosePayee(payer),
                    Math.ceilDiv(generateAmount(), legCount),
                    WorkloadFixture.CURRENCY,
                    fixture.chooseOwner(payer).participantId()));
        }
        return new CreateTransferGroup(
                chooseSpelling(createKey()),
                legs,
                random.nextLong(MIN_TIMEOUT_MILLIS, MAX_TIMEOUT_MILLIS),
                null,
                Metadata.EMPTY);
    }

    /** Returns a read of some accounts of {@code group}, which need not include its coordinator's shard. */
    GetAccounts createGroupCut(CreateTransferGroup group) {
        List<Long> accounts = group.legs().stream()
                .flatMap(leg -> Stream.of(leg.payer(), leg.payee()))
                .filter(fixture::containsAccount)
                .distinct()
                .toList();
        return new GetAccounts(Randoms.chooseElements(random, accounts, 1 + random.nextInt(accounts.size())).stream()
                .mapToLong(Long::longValue)
                .toArray());
    }

    private Request deriveFromEarlierWrite(Function<Request.KeyedWrite, Request> factory) {
        return keyedWrites.isEmpty()
                ? createTransfer(false)
                : factory.apply(Randoms.chooseElement(random, keyedWrites));
    }

    private void addFactory(int weight, Supplier<Request> factory) {
        weightedFactories.addAll(Collections.nCopies(weight, factory));
    }

    private void addOptionalFactory(int weight, Supplier<Request> factory) {
        addFactory(random.nextInt(4) == 0 ? 0 : weight, factory);
    }

    private String createKey() {
        return "key-" + ++keyCount;
    }

    private long generateAmount() {
        return 1 + random.nextLong(WorkloadFixture.MAX_AMOUNT);
    }

    private boolean chooseConfirmedRead() {
        return random.nextInt(4) != 0;
    }
}
