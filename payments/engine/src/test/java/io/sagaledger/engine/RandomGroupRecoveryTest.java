package io.sagaledger.engine;

import static io.sagaledger.engine.GroupFixture.PAYEES;
import static io.sagaledger.engine.GroupFixture.PAYERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.engine.table.ApprovalTask;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.transfer.GetTransfer;
import io.sagaledger.model.operation.transfer.SubmitVerdict;
import io.sagaledger.replica.machine.Principal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Rolls back each shard to a random step of one group, and resumes the channels in a random order after the group's deadline. */
class RandomGroupRecoveryTest {
    private static final int SHARD_COUNT = PAYERS.length;
    private static final int LEG_COUNT = 3;
    private static final int STEP_COUNT = 120;

    private final GroupFixture fixture = new GroupFixture("https://bank.example/approvals", new TestCluster(5));
    private final TestCluster cluster = fixture.cluster;

    static IntStream listSeeds() {
        return IntStream.range(0, 300);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void compensatesNoLegOfAPaidGroupAndPaysNoLegOfADeclinedOne(int seed) {
        var random = new Random(seed * 7_919L);
        int declinedShard = random.nextInt(4) == 0 ? 0 : -1;
        Map<Integer, Runnable> rollbacksByShard = new TreeMap<>();
        int[] rollbackSteps =
                random.ints(SHARD_COUNT, -STEP_COUNT / 8, STEP_COUNT).toArray();
        IntStream.range(1, SHARD_COUNT)
                .filter(shard -> rollbackSteps[shard] < 0)
                .forEach(shard -> rollbacksByShard.put(shard, cluster.prepareRollback(shard)));
        TransferId id = fixture.startGroup("key", createTerms(random));
        for (int step = 0; step < STEP_COUNT * 3 / 4; step++) {
            for (int shard = 0; shard < SHARD_COUNT; shard++) {
                if (Math.max(0, rollbackSteps[shard]) == step) {
                    rollbacksByShard.computeIfAbsent(shard, cluster::prepareRollback);
                }
            }
            int shard = random.nextInt(SHARD_COUNT);
            fixture.deliverFirstMessage(shard, (shard + 1 + random.nextInt(SHARD_COUNT - 1)) % SHARD_COUNT);
            if (random.nextBoolean()) {
                submitVerdicts(shard, shard != declinedShard);
            }
        }

        rollbacksByShard.forEach(fixture::forceRecovery);
        resumeAllChannels(random);

        Response.GroupStatus group = fixture.awaitOutcome(id);
        fixture.assertNothingOpen();
        // Each amount is a digit of the total.
        long paidAmount = sumBalances(PAYEES);
        assertThat(Long.toString(paidAmount)).matches(declinedShard < 0 ? "[01]+" : "0");
        if (paidAmount > 0) {
            assertThat(group.state()).isEqualTo(TransferState.COMPLETED);
            assertThat(group.legIds())
                    .map(legId -> cluster.submitRequest(new GetTransfer(legId, true)))
                    .noneMatch(response -> response instanceof Response.Transfer leg && leg.reason() != null);
        }
    }

    /** The first leg is within shard 0, which loses the whole group. Two more recoveries overlap the retry, whose first leg is declined. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void paysNoDeclinedLegOfARetryAndDebitsEveryCreditedOne(int seed) {
        var random = new Random(seed * 7_919L);
        long[] terms = createTerms(random);
        terms[1] = PAYEES[0];
        Map<Integer, Runnable> rollbacksByShard = new TreeMap<>(Map.of(0, cluster.prepareRollback(0)));
        if (random.nextBoolean()) {
            rollbacksByShard.put(1, cluster.prepareRollback(1));
        }
        fixture.startGroup("key", terms);
        runRandomSteps(random, rollbacksByShard, shard -> submitVerdicts(shard, true));
        rollbacksByShard.forEach(fixture::forceRecovery);
        resumeAllChannels(random);

        fixture.forceRecovery(2, cluster.prepareRollback(2));
        fixture.resumeChannels(0, 2);
        cluster.applyFindings(1, 2, 0);
        TransferId id = fixture.startGroup("key", terms);
        rollbacksByShard.clear();
        if (random.nextBoolean()) {
            rollbacksByShard.put(0, cluster.prepareRollback(0));
        }
        if (random.nextBoolean()) {
            submitVerdicts(0, false);
        }
        fixture.deliverMessagesBetween(0, 1);
        fixture.resumeChannels(1, 2);
        runRandomSteps(random, rollbacksByShard, shard -> {
            if (shard != 0) {
                submitVerdicts(shard, random.nextBoolean());
            }
        });
        rollbacksByShard.computeIfAbsent(0, cluster::prepareRollback);
        rollbacksByShard.forEach(fixture::forceRecovery);
        resumeAllChannels(random);
        submitVerdicts(0, false);

        assertThat(fixture.awaitOutcome(id).state()).isEqualTo(TransferState.COMPENSATED);
        fixture.assertNothingOpen();
        long paidAmount = sumBalances(PAYEES);
        assertThat(Long.toString(paidAmount)).matches("[01]*0");
        assertThat(sumBalances(PAYERS)).isEqualTo(SHARD_COUNT * GroupFixture.OPENING_BALANCE - paidAmount);
    }

    /** Delivers random messages, and adds the rollbacks of random shards to {@code rollbacksByShard}. */
    private void runRandomSteps(Random random, Map<Integer, Runnable> rollbacksByShard, IntConsumer verdictSubmitter) {
        for (int step = 0; step < STEP_COUNT; step++) {
            int shard = random.nextInt(SHARD_COUNT);
            if (random.nextInt(STEP_COUNT / 3) == 0) {
                rollbacksByShard.computeIfAbsent(shard, cluster::prepareRollback);
            }
            fixture.deliverFirstMessage(shard, (shard + 1 + random.nextInt(SHARD_COUNT - 1)) % SHARD_COUNT);
            verdictSubmitter.accept(shard);
        }
    }

    private long sumBalances(long[] accounts) {
        return fixture.listBalances(accounts).stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    private static long[] createTerms(Random random) {
        long[] terms = new long[3 * LEG_COUNT];
        for (int index = 0, amount = 1; index < LEG_COUNT; index++, amount *= 10) {
            terms[3 * index] = PAYERS[index == 0 ? 0 : random.nextInt(SHARD_COUNT)];
            terms[3 * index + 1] = PAYEES[random.nextInt(SHARD_COUNT)];
            terms[3 * index + 2] = amount;
        }
        return terms;
    }

    private void submitVerdicts(int shard, boolean approved) {
        for (var call : cluster.getOwner(shard).machine.listEndpointCalls()) {
            if (call instanceof ApprovalTask task && !task.isNotice()) {
                var _ = cluster.startRequest(
                        Principal.OPERATOR, new SubmitVerdict(task.id(), approved, cluster.getEpoch()));
            }
        }
    }

    private void resumeAllChannels(Random random) {
        List<Integer> firstShards = new ArrayList<>(List.of(0, 1, 2));
        Collections.shuffle(firstShards, random);
        for (int count = 1; count <= SHARD_COUNT; count++) {
            int firstShard = firstShards.get(count - 1);
            fixture.resumeChannels(firstShard, (firstShard + 1) % SHARD_COUNT);
            for (int roundCount = random.nextInt(3); roundCount > 0; roundCount--) {
                firstShards
                        .subList(0, count)
                        .forEach(shard -> fixture.deliverMessagesBetween(shard, (shard + 1) % SHARD_COUNT));
                cluster.advanceTime(TestCluster.TIMEOUT_MILLIS * random.nextInt(20));
                cluster.expireSagas();
            }
        }
        cluster.deliverAllMessages();
        cluster.expireSagas();
    }
}
