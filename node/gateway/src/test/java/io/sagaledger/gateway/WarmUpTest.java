package io.sagaledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import org.junit.jupiter.api.Test;

class WarmUpTest {
    @Test
    void everySampleSucceeds() {
        assertThat(WarmUp.runBatch().formatText(MetricSnapshots.of()))
                .contains("results_total{status=\"200\"} " + 3 * WarmUp.CHUNK_COUNT + ".0\n");
    }
}
