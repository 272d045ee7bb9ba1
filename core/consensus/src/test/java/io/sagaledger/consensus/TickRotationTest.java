package io.sagaledger.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TickRotationTest {
    @ParameterizedTest
    @CsvSource({"0,10,0,10", "64,10,64,10", "65,10,33,20", "601,10,151,40", "601,25,376,50", "601,500,601,500"})
    void boundsTheWorkOfATickAndTheIntervalOfEachReplica(
            int replicaCount, long tickNanos, int expectedCount, long maxIntervalNanos) {
        List<Integer> replicas = IntStream.range(0, replicaCount).boxed().toList();
        var rotation = new TickRotation(10, 0);
        long[] lastTickNanos = new long[replicaCount];
        long lastRoundNanos = 0;

        for (long nowNanos = tickNanos; nowNanos <= 100 * tickNanos; nowNanos += tickNanos) {
            List<Integer> due = rotation.selectDueReplicas(replicas, nowNanos);
            assertThat(due).hasSize(expectedCount);
            for (int replica : due) {
                lastTickNanos[replica] = nowNanos;
            }
            lastRoundNanos = rotation.isRoundComplete() ? nowNanos : lastRoundNanos;

            assertThat(nowNanos - lastRoundNanos).isLessThan(maxIntervalNanos);
            for (long nanos : lastTickNanos) {
                assertThat(nowNanos - nanos).isLessThan(maxIntervalNanos);
            }
        }
    }
}
