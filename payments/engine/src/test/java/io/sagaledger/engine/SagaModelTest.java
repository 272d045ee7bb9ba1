package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.SHARDING;
import static io.sagaledger.engine.TestCluster.TIMEOUT_MILLIS;
import static io.sagaledger.engine.TestCluster.assertProblem;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.engine.ReferenceModel.ModelSaga;
import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Retention;
import io.sagaledger.model.SagaStatistics;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.account.CreateAccount;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.settings.PutFee;
import io.sagaledger.model.operation.settings.PutRetention;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.CreateRefund;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.RejectHold;
import io.sagaledger.model.operation.transfer.SubmitVerdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.lifecycle.BeforeTry;

/** Applies steps, decisions and their duplicates in random order to the cluster and to the {@link ReferenceModel}. */
class SagaModelTest {
    private static final Settings.FeeSchedule SCHEDULE = new Settings.FeeSchedule(1, 250);

    private TestCluster cluster;
    private ReferenceModel model;
    private List<Started> startedSagas;

    private record Started(Request.KeyedWrite request, TransferId id, ModelSaga expected) {}

    @BeforeTry
    void createAccounts() {
        cluster = new TestCluster(7);
        model = new ReferenceModel();
        startedSagas = new ArrayList<>();
        cluster.createParticipant("bank", "https://bank.example/approvals");
        cluster.changeSettings(new PutFee("EUR", SCHEDULE));
        cluster.changeSettings(new PutRetention(Retention.DEFAULT.localHistoryHours(), 0, Patch.ofAbsent()));
        for (long account = 1; account <= ReferenceModel.ACCOUNT_COUNT; account++) {
            cluster.submitRequest(new CreateAccount(
                    account,
                    "EUR",
                    ReferenceModel.needsApproval(account) ? "bank" : null,
                    ReferenceModel.OPENING_BALANCE,
                    ReferenceModel.LIMITS));
        }
    }

    @Property(tries = 100)
    void matchesReferenceModel(@ForAll Random random) {
        startTransfer(random);
        for (int step = 0; step < 400; step++) {
            applyRandomOperation(random);
            compareSaga(selectRecentSaga(random));
            long account = 1 + random.nextLong(ReferenceModel.ACCOUNT_COUNT);
            cluster.assertBalances(account, model.getBalance(account), model.getHeld(account));
            if (step % 20 == 0) {
                assertThat(cluster.auditTotals())
                        .isEqualTo(ReferenceModel.ACCOUNT_COUNT * ReferenceModel.OPENING_BALANCE);
            }
        }
        finishAllSagas();
        startedSagas.forEach(this::compareSaga);
        LongStream.rangeClosed(1, ReferenceModel.ACCOUNT_COUNT).forEach(this::replayEntries);
    }

    private void applyRandomOperation(Random random) {
        switch (random.nextInt(24)) {
            case 0, 1, 2, 3 -> startTransfer(random);
            case 4, 5, 6 -> startRefund(selectRecentSaga(random), random);
            case 7, 8, 9 -> acceptHold(selectRecentSaga(random), random);
            case 10 -> rejectHold(selectRecentSaga(random));
            case 11, 12, 13 -> submitVerdict(selectRecentSaga(random), random.nextInt(4) > 0, random.nextInt(4) == 0);
            case 14 ->
                cluster.advanceTime(
                        random.nextInt(10) == 0 ? Duration.ofDays(1).toMillis() : 1_000L * random.nextInt(4));
            case 15 -> expireSagas();
            case 16 -> cluster.changeOwners();
            case 17 ->
                changeStatus(
                        1 + random.nextLong(ReferenceModel.ACCOUNT_COUNT),
                        AccountStatus.values()[Math.max(0, random.nextInt(-4, 3))]);
            default -> deliverMessage(random.nextInt(SHARDING.shardCount()));
        }
    }

    private void startTransfer(Random random) {
        long payer = 1 + random.nextLong(ReferenceModel.ACCOUNT_COUNT);
        long payee = 1 + (payer + random.nextInt(ReferenceModel.ACCOUNT_COUNT)) % (ReferenceModel.ACCOUNT_COUNT + 1);
        CreateTransfer request = new CreateTransfer(
                payer,
                createKey(payer),
                payee,
                1 + random.nextLong(500),
                1_000L * random.nextInt(1, 12),
                random.nextBoolean() ? null : "r".repeat(random.nextInt(80)),
                random.nextBoolean(),
                true);
        startSaga(request, new ModelSaga(request, null, cluster.getTimeMillis(), SCHEDULE));
    }

    private void startRefund(Started started, Random random) {
        Response.Transfer original = cluster.getTransfer(started.id());
        if (original.state() != TransferState.COMPLETED) {
            return;
        }
        CreateRefund request = cluster.createRefund(
                createKey(original.payee()), original, 1 + random.nextLong(original.capturedAmount()));
        CreateTransfer terms = new CreateTransfer(
                request.account(), request.key(), request.payee(), request.amount(), TIMEOUT_MILLIS, null, false, true);
        startSaga(
                request, new ModelSaga(terms, started.expected(), cluster.getTimeMillis(), Settings.FeeSchedule.NONE));
    }

    /** Different accounts use the same keys. */
    private String createKey(long account) {
        return "key"
                + startedSagas.stream()
                        .filter(started -> started.request().account() == account)
                        .count();
    }

    private void startSaga(Request.KeyedWrite request, ModelSaga expected) {
        model.startSaga(expected);
        startedSagas.add(new Started(request, ((Response.Transfer) cluster.submitRequest(request)).id(), expected));
    }

    private void acceptHold(Started started, Random random) {
        long amount = 1 + random.nextLong(started.expected().terms.amount());
        cluster.submitRequest(new AcceptHold(started.id(), amount));
        model.decideSaga(
                started.expected(),
                TransferState.HELD,
                cluster.getTimeMillis(),
                () -> model.captureAmount(started.expected(), amount));
    }

    private void rejectHold(Started started) {
        cluster.submitRequest(new RejectHold(started.id()));
        model.decideSaga(
                started.expected(),
                TransferState.HELD,
                cluster.getTimeMillis(),
                () -> model.finishSaga(started.expected(), Reason.REJECTED));
    }

    private void submitVerdict(Started started, boolean approved, boolean stale) {
        Response response =
                cluster.submitRequest(new SubmitVerdict(started.id(), approved, cluster.getEpoch() - (stale ? 1 : 0)));
        if (stale) {
            assertProblem(response, ErrorCode.STALE_EPOCH);
            return;
        }
        ModelSaga saga = started.expected();
        if (saga.resolving) {
            return;
        }
        model.decideSaga(
                saga,
                TransferState.APPROVING,
                cluster.getTimeMillis(),
                approved ? () -> model.approveSaga(saga) : () -> model.finishSaga(saga, Reason.DECLINED));
    }

    private void changeStatus(long account, AccountStatus status) {
        cluster.submitRequest(new UpdateAccount(account, status, null));
        model.setStatus(account, status);
    }

    private void expireSagas() {
        cluster.expireSagas();
        model.expireSagas(cluster.getTimeMillis());
    }

    private void deliverMessage(int sourceShard) {
        if (cluster.deliverMessage(sourceShard)) {
            model.deliverMessage(sourceShard, cluster.getTimeMillis());
        }
    }

    private void finishAllSagas() {
        cluster.advanceTime(Duration.ofMinutes(1).toMillis());
        expireSagas();
        for (int round = 0; round < 2 * startedSagas.size(); round++) {
            IntStream.range(0, SHARDING.shardCount()).forEach(this::deliverMessage);
        }
        for (int shard = 0; shard < SHARDING.shardCount(); shard++) {
            SagaStatistics statistics = cluster.getOwner(shard).machine.getStatistics();
            assertThat(new long[] {statistics.inFlight(), statistics.inherited(), statistics.oldestActiveMillis()})
                    .containsOnly(0);
        }
    }

    private Started selectRecentSaga(Random random) {
        return startedSagas.reversed().get(random.nextInt(Math.min(8, startedSagas.size())));
    }

    private void compareSaga(Started started) {
        Response.Transfer actual = cluster.getTransfer(started.id());
        assertThat(actual.state()).isEqualTo(started.expected().state);
        assertThat(actual.reason()).isEqualTo(started.expected().reason);
        assertThat(cluster.submitRequest(started.request())).isEqualTo(actual);
    }

    private void replayEntries(long account) {
        long sequence = 0;
        long balance = 0;
        long held = 0;
        for (AccountEntry entry : cluster.listEntries(account)) {
            balance += switch (entry.type()) {
                case OPENING, DEPOSIT, CREDIT, RELEASE -> entry.amount();
                case WITHDRAWAL, HOLD -> -entry.amount();
                case SETTLE -> 0;
            };
            held += switch (entry.type()) {
                case HOLD -> entry.amount();
                case RELEASE, SETTLE -> -entry.amount();
                default -> 0;
            };
            assertThat(new long[] {entry.sequence(), entry.balance(), entry.held()})
                    .containsExactly(++sequence, balance, held);
        }
        assertThat(balance).isEqualTo(model.getBalance(account));
        assertThat(held).isZero();
    }
}
