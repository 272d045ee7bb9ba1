package io.sagaledger.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.engine.context.KeyHasher;
import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.cluster.GetAudit;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.FindPayee;
import io.sagaledger.replica.machine.Principal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Mixes attestations of any age, stalled channels, closures and repeated forced recoveries. The audit must explain every unit of money. */
class RandomAttestedRecoveryTest {
    private static final int SHARD_COUNT = TestCluster.SHARDING.shardCount();
    private static final int STEP_COUNT = 300;
    private static final long OPENING_BALANCE = 1_000_000;
    private static final long HOLD_TIMEOUT_MILLIS = Duration.ofDays(6).toMillis();
    private static final long[] PAUSE_MILLIS = {1, 600, 600, 600, 200_000, 4_000_000};

    private record Checkpoint(int shard, long timeMillis, Runnable rollback) {}

    private final TestCluster cluster = new TestCluster(50, KeyHasher.createSeeded(0));
    private final long[] accounts = IntStream.range(0, SHARD_COUNT)
            .mapToLong(shard -> TestCluster.findAccountId(shard, 1))
            .toArray();
    private final Map<Long, List<Response.Attestation>> attestationsByAccount = new HashMap<>();
    private final List<CreateTransfer> transfers = new ArrayList<>();
    private final List<Checkpoint> checkpoints = new ArrayList<>();
    private SplittableRandom random;

    /** The first three need a window that starts at the payee shard's earlier gap, or at a credit that the payer's shard forgot. */
    static LongStream listSeeds() {
        return LongStream.concat(LongStream.of(98, 263, 774), LongStream.range(0, Long.getLong("seedCount", 40)));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void listsEveryLossAndCreditsNothingTwice(long seed) {
        random = new SplittableRandom(seed);
        boolean recovers = seed % 4 != 0;
        cluster.setAttestsPayees(true);
        for (long account : accounts) {
            cluster.createAccount(account, null, OPENING_BALANCE);
        }

        for (int step = 0; step < STEP_COUNT; step++) {
            int shard = random.nextInt(SHARD_COUNT);
            switch (random.nextInt(20)) {
                case 0, 1, 2, 3, 4 -> startTransfer(accounts[shard]);
                case 5, 6 -> retryTransfer();
                case 7, 8 ->
                    cluster.advanceTime(
                            chooseElement(LongStream.of(PAUSE_MILLIS).boxed().toList()));
                case 9 -> updateAccount(accounts[shard]);
                case 10 -> takeCheckpoint(shard);
                case 11 -> {
                    if (recovers && !checkpoints.isEmpty()) {
                        recoverShard(chooseElement(checkpoints));
                    }
                }
                default -> cluster.deliverMessage(shard);
            }
        }
        cluster.deliverAllMessages();

        var audit = (Response.Audit) cluster.queryCut(new GetAudit(true));
        Response.Audit.Totals totals = audit.currencies().get("EUR");
        assertThat(totals.balances()
                        + totals.openHolds()
                        + audit.losses().missingAmounts().getOrDefault("EUR", 0L))
                .isEqualTo(SHARD_COUNT * OPENING_BALANCE);
        assertThat(recovers || audit.losses().count() == 0).isTrue();
        for (long account : accounts) {
            // Each transfer has its own amount, which a retry with a new id keeps.
            assertThat(cluster.listEntries(account))
                    .filteredOn(entry -> entry.type() == AccountEntry.Type.CREDIT)
                    .extracting(AccountEntry::amount)
                    .doesNotHaveDuplicates();
        }
    }

    private void startTransfer(long payer) {
        long payee = accounts[(TestCluster.SHARDING.getShard(payer) + random.nextInt(1, SHARD_COUNT)) % SHARD_COUNT];
        List<Response.Attestation> attestations = attestationsByAccount.computeIfAbsent(payee, _ -> new ArrayList<>());
        attestations.add((Response.Attestation) cluster.submitRequest(new FindPayee(payee)));
        int amount = transfers.size() + 1;
        boolean hold = random.nextInt(4) == 0;
        transfers.add(new CreateTransfer(payer, "key" + amount, payee, amount, HOLD_TIMEOUT_MILLIS, null, hold, true));
        cluster.submitRequest(transfers
                .getLast()
                .withAttestation(random.nextInt(4) == 0 ? chooseElement(attestations) : attestations.getLast()));
    }

    /** Also captures the transfer if it is a hold. Its key must not have expired. */
    private void retryTransfer() {
        if (!transfers.isEmpty()) {
            CreateTransfer request =
                    chooseElement(transfers.subList(Math.max(0, transfers.size() - 8), transfers.size()));
            if (cluster.submitRequest(request) instanceof Response.Transfer transfer && request.hold()) {
                var _ = cluster.startRequest(Principal.OPERATOR, new AcceptHold(transfer.id(), 0));
            }
        }
    }

    /** Makes one attempt, and sometimes another after every message has arrived. */
    private void updateAccount(long account) {
        boolean closed = cluster.getAccount(account).status() == AccountStatus.CLOSED;
        var update = new UpdateAccount(account, closed ? AccountStatus.OPEN : AccountStatus.CLOSED, null);
        var _ = cluster.startRequest(Principal.OPERATOR, update);
        if (random.nextBoolean()) {
            for (int count = 0; count < 12; count++) {
                cluster.deliverMessage(random.nextInt(SHARD_COUNT));
            }
            var _ = cluster.startRequest(Principal.OPERATOR, update);
        }
    }

    private void takeCheckpoint(int shard) {
        cluster.applyEntry(shard, _ -> {});
        checkpoints.add(new Checkpoint(shard, cluster.getTimeMillis(), cluster.prepareRollback(shard)));
    }

    private void recoverShard(Checkpoint checkpoint) {
        int shard = checkpoint.shard();
        checkpoints.removeIf(other -> other.shard() == shard && other.timeMillis() >= checkpoint.timeMillis());
        checkpoint.rollback().run();
        for (int peer = 0; peer < SHARD_COUNT; peer++) {
            if (peer != shard) {
                cluster.reconcileShardsSince(shard, peer, checkpoint.timeMillis());
            }
        }
    }

    private <T> T chooseElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
