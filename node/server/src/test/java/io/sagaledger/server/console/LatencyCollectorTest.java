package io.sagaledger.server.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.gateway.ClusterView;
import io.sagaledger.server.wire.LatencyReply;
import java.util.List;
import org.junit.jupiter.api.Test;

class LatencyCollectorTest {
    @Test
    void omitsAHistogramFromBeforeTheConsoleWasOpened() throws InterruptedException {
        var collector = new LatencyCollector(0, (_, _) -> {}, () -> new ClusterView(true, List.of()));
        collector.onReply(1, LatencyReply.newBuilder().addBucketCounts(0).build());

        Thread.sleep(2_100);

        assertThat(new String(collector.collectHistograms(), UTF_8)).contains("\"bucket_counts\":{}");
    }
}
