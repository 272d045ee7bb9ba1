package io.sagaledger.server.usage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.sagaledger.gateway.RequestUsage;
import io.sagaledger.server.wire.RequestReport;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RequestWindowTest {
    private final RequestWindow window = new RequestWindow(0);
    private long second;

    @Test
    void sumsTheNodesAndForgetsTheRateBeforeTheCounts() {
        reportForSeconds(23, 3);
        assertThat(window.getUsages().get(7).requestsPerSecond()).isCloseTo(300, within(0.01));

        reportForSeconds(10, 0);
        assertThat(window.getUsages()).isEqualTo(Map.of(7, new RequestUsage(0, 6_900, 69)));

        reportForSeconds(50, 0);
        assertThat(window.getUsages()).isEmpty();
    }

    private void reportForSeconds(int secondCount, int nodeCount) {
        var report = RequestReport.newBuilder()
                .addParticipantIds(7)
                .addRequestCounts(100)
                .addRefusalCounts(1)
                .build();
        for (int index = 0; index < secondCount; index++) {
            Collections.nCopies(nodeCount, report).forEach(window::queueReport);
            window.mergeReports(TimeUnit.SECONDS.toNanos(++second));
        }
    }
}
