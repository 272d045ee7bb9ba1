package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.Patch;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Retention;
import io.sagaledger.model.TimeRange;
import io.sagaledger.model.operation.history.ExportHistory;
import io.sagaledger.model.operation.settings.PutRetention;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.GetTransfer;
import io.sagaledger.simulator.cluster.SimulatedCluster;
import io.sagaledger.simulator.cluster.SimulatedNode;
import io.sagaledger.simulator.runtime.Randoms;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * P8 and P11 under seeded retention periods, node absences of up to four days and archive outages. Every site must return each transfer
 * until its period ends. {@code -Dretention.seedCount=N} runs more seeds.
 */
class RetentionSimulationTest {
    private static final int ROUND_COUNT = 4;
    private static final int MAX_BATCH_SIZE = 400;
    private static final Duration MAX_SKIPPED_TIME = Duration.ofDays(4);
    /** Exceeds the duration of a check, during which a period must not end. */
    private static final Duration EXPIRY_MARGIN = Duration.ofMinutes(5);

    private record Batch(TimeRange range, List<CreateTransfer> requests, List<Response.Transfer> results) {}

    private final List<Batch> batches = new ArrayList<>();
    private SplittableRandom random;
    private Scenario scenario;
    private SimulatedCluster cluster;
    private int keyHours;
    /** Null for ever. */
    private Integer historyHours;

    private long payer;
    private long payee;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("retention.seedCount", 4));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsEveryTransferUntilItsPeriodEnds(long seed) {
        random = new SplittableRandom(seed);
        scenario = new Scenario(seed);
        cluster = scenario.cluster;
        payer = scenario.createAccount(0);
        payee = scenario.createAccount(1);
        cluster.getNodes().forEach(SimulatedNode::enableProductionStorage);
        cluster.getNodes().forEach(SimulatedNode::crashProcess);
        scenario.healCluster();
        setRandomRetention();
        addBatch(cluster.getNodes());

        for (int round = 0; round < ROUND_COUNT; round++) {
            runAbsence();
            checkBatches(Randoms.chooseElement(random, cluster.getNodes()));
        }

        cluster.getNodes().forEach(this::checkBatches);
    }

    private void setRandomRetention() {
        boolean archives = random.nextInt(4) > 0;
        keyHours = Randoms.chooseElement(random, List.of(1, 24, 48));
        int localHours = archives ? Randoms.chooseElement(random, List.of(1, 24, 2_160)) : keyHours;
        historyHours = random.nextInt(3) == 0 ? null : Randoms.chooseElement(random, List.of(48, 72));
        Patch<String> url = archives ? Patch.of("file:///archive") : Patch.ofAbsent();
        var request = new PutRetention(keyHours, localHours, Patch.of(historyHours), url, Retention.DEFAULT);
        assertThat(scenario.executeRequest("s1n1", request)).isInstanceOf(Response.SettingsExcerpt.class);
    }

    /** Half of the absences hit the owner of the payer's shard, which uploads its history. */
    private void runAbsence() {
        SimulatedNode absent =
                random.nextBoolean() ? cluster.getLastLeader(0) : Randoms.chooseElement(random, cluster.getNodes());
        List<SimulatedNode> others =
                cluster.getNodes().stream().filter(node -> node != absent).toList();
        Randoms.chooseElement(
                        random,
                        List.<Runnable>of(
                                absent::crashProcess, absent::losePower, absent::wipeDisk, absent::pauseProcess))
                .run();
        boolean archiveFails = random.nextInt(4) == 0;
        cluster.getArchive().setOutage(() -> archiveFails);
        for (int count = random.nextInt(1, 3); count > 0; count--) {
            cluster.getScheduler()
                    .skipWallTime(Randoms.generateLogUniform(
                            random, Duration.ofMinutes(30).toMillis(), MAX_SKIPPED_TIME.toMillis()));
            scenario.runFor(10 * SECOND);
            addBatch(others);
        }
        cluster.getArchive().setOutage(() -> false);
        scenario.healCluster();
        scenario.runFor(random.nextLong(10, 90) * SECOND);
    }

    private void addBatch(List<SimulatedNode> nodes) {
        long startMillis = cluster.getScheduler().getWallMillis() - 5_000;
        List<CreateTransfer> requests = Stream.generate(() -> scenario.createTransfer(payer, payee, 1))
                .limit(random.nextInt(1, MAX_BATCH_SIZE))
                .toList();
        List<Response.Transfer> results = executeAll(Randoms.chooseElement(random, nodes), requests);
        batches.add(new Batch(
                new TimeRange(startMillis, cluster.getScheduler().getWallMillis() + 1_000), requests, results));
        scenario.runFor(random.nextLong(2, 40) * SECOND);
    }

    private void checkBatches(SimulatedNode node) {
        for (Batch batch : batches) {
            long ageHours = EXPIRY_MARGIN
                    .plusMillis(cluster.getScheduler().getWallMillis()
                            - batch.range().fromMillis())
                    .toHours();
            if (historyHours == null || ageHours < historyHours) {
                List<GetTransfer> reads = batch.results().stream()
                        .map(transfer -> new GetTransfer(transfer.id(), true))
                        .toList();
                assertThat(executeAll(node, reads))
                        .map(Response.Transfer::steps)
                        .as("reads at node=%s, ageHours=%d", node, ageHours)
                        .isEqualTo(batch.results().stream()
                                .map(Response.Transfer::steps)
                                .toList());
                var export = new ExportHistory(
                        0, ExportHistory.Content.TRANSFERS, batch.range(), null, 0, 1_000, null, true);
                assertThat(scenario.client
                                .executeRequest(node, export, Response.ExportPage.class)
                                .transfers())
                        .map(row -> row.transfer().id())
                        .as("export at node=%s, ageHours=%d", node, ageHours)
                        .containsAll(reads.stream().map(GetTransfer::id).toList());
            }
            if (ageHours < keyHours) {
                assertThat(executeAll(node, batch.requests()))
                        .as("retries at node=%s, ageHours=%d", node, ageHours)
                        .isEqualTo(batch.results());
            }
        }
    }

    private List<Response.Transfer> executeAll(SimulatedNode node, List<? extends Request> requests) {
        return scenario.client.executeAll(node, requests, Response.Transfer.class);
    }
}
