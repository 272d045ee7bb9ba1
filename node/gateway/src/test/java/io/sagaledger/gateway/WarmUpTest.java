package io.sagaledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WarmUpTest {
    @Test
    void everySampleSucceeds() {
        assertThat(WarmUp.runBatch().formatText())
                .contains("results_total{status=\"200\"} " + 3 * WarmUp.CHUNK_COUNT + "\n");
    }
}
