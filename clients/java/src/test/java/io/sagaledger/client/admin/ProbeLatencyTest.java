package io.sagaledger.client.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ProbeLatencyTest {
    private final ProbeLatency latency = new ProbeLatency();

    @Test
    void isElevatedOnlyWhileThreeOfTwentyProbesAreLate() {
        recordSamples(18, 1);
        recordSamples(2, 500);
        assertThat(latency.isElevated()).isFalse();

        recordSamples(1, 30);
        assertThat(latency.isElevated()).isTrue();

        recordSamples(18, 1);
        assertThat(latency.isElevated()).isFalse();
    }

    @Test
    void isNotElevatedByDistance() {
        recordSamples(10, 160);
        recordSamples(10, 190);

        assertThat(latency.isElevated()).isFalse();
        assertThat(latency.exceedsReference(Duration.ofMillis(100).toNanos())).isFalse();
        assertThat(latency.exceedsReference(Duration.ofMillis(90).toNanos())).isTrue();
    }

    @Test
    void comparesNothingWithTooFewSamples() {
        recordSamples(19, 500);
        assertThat(latency.exceedsReference(0)).isFalse();

        recordSamples(1, 500);
        assertThat(latency.exceedsReference(new ProbeLatency().getHighNanos())).isFalse();
    }

    private void recordSamples(int sampleCount, int latencyMillis) {
        for (int count = 0; count < sampleCount; count++) {
            latency.recordSample(Duration.ofMillis(latencyMillis).toNanos());
        }
    }
}
