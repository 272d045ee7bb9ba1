package io.sagaledger.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.bench.check.AccountRange;
import io.sagaledger.bench.client.Protocol;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SagaPlannerTest {
    private static final int SAGA_COUNT = 100_000;
    private static final WorkloadConfig PEAK = new WorkloadConfig(
            Workload.PEAK, new AccountRange(501, 100_001), "EUR", 4, 7, 0, Protocol.BATCH, 0, null, null);

    private final SagaPlanner planner = new SagaPlanner(PEAK, 42);
    private final List<SagaPlan> plans = LongStream.range(0, SAGA_COUNT)
            .mapToObj(index -> planner.planSaga(1, PEAK.getInitialHoldsPerWorker() + index))
            .toList();

    @Test
    void generatesPeakMix() {
        assertThat(computeShare(plan -> plan.kind().isHold())).isBetween(0.097, 0.103);
        assertThat(computeShare(plan -> !plan.kind().isHold() && !plan.kind().mayComplete()))
                .isBetween(0.047, 0.053);
        assertThat(computeShare(plan -> plan.request().payee() == 501)).isBetween(0.08, 0.086);
        assertThat(computeShare(plan -> PEAK.getParticipantIndex(plan.request().payer()) == 1
                        && plan.request().payer() != plan.request().payee()))
                .isEqualTo(1);
    }

    @Test
    void distributesPayeesByZipfWithExponentOne() {
        List<Long> creditCounts = plans.stream()
                .filter(plan -> plan.request().payee() != 501)
                .collect(Collectors.groupingBy(plan -> plan.request().payee(), Collectors.counting()))
                .values()
                .stream()
                .sorted(Comparator.reverseOrder())
                .toList();

        assertThat((double) creditCounts.get(0) / creditCounts.get(9)).isBetween(9.0, 11.0);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void distributesPayersByZipfWithGivenSkew(int participantIndex) {
        var config = new WorkloadConfig(Workload.PEAK, PEAK.accounts(), "EUR", 4, 7, 2, Protocol.BATCH, 0, null, null);
        var skewedPlanner = new SagaPlanner(config, 42);

        Map<Long, Long> countsByPayer = LongStream.range(0, SAGA_COUNT)
                .mapToObj(index -> skewedPlanner
                        .planSaga(participantIndex, index)
                        .request()
                        .payer())
                .collect(Collectors.groupingBy(payer -> payer, Collectors.counting()));

        long firstPayer = config.getPayerId(participantIndex, 1);
        long secondPayer = config.getPayerId(participantIndex, 2);
        assertThat((double) countsByPayer.get(firstPayer) / countsByPayer.get(secondPayer))
                .isBetween(3.8, 4.2);
        assertThat(config.getPayerRank(secondPayer)).isEqualTo(2);
        assertThat(countsByPayer.keySet())
                .doesNotContain(config.getHotAccountId())
                .allMatch(payer ->
                        config.accounts().contains(payer) && config.getParticipantIndex(payer) == participantIndex);
    }

    @Test
    void recomputesSameSagaWithUniqueKey() {
        SagaPlan plan = plans.get(17);

        assertThat(planner.planSaga(1, plan.sequence())).isEqualTo(plan);
        assertThat(UUID.fromString(plan.request().key()).version()).isEqualTo(4);
        assertThat(plans.stream().map(other -> other.request().key()).distinct().count())
                .isEqualTo(SAGA_COUNT);
        assertThat(new SagaPlanner(PEAK, 43)
                        .planSaga(1, plan.sequence())
                        .request()
                        .key())
                .isNotEqualTo(plan.request().key());
    }

    private double computeShare(Predicate<SagaPlan> predicate) {
        return (double) plans.stream().filter(predicate).count() / SAGA_COUNT;
    }
}
