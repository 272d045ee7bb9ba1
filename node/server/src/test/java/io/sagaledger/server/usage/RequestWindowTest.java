package io.sagaledger.server.usage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.gateway.RequestUsage;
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
        ByteWriter report = new ByteWriter();
        RequestWindow.writeCounts(report, 7, 100, 1);
        for (int index = 0; index < secondCount; index++) {
            Collections.nCopies(nodeCount, report.toByteArray()).forEach(window::queueReport);
            window.mergeReports(TimeUnit.SECONDS.toNanos(++second));
        }
    }
}
