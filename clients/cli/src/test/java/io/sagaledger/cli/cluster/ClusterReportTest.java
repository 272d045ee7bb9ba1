package io.sagaledger.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClusterReportTest {
    @Test
    void namesANodeThatDoesNotReportItsShards() {
        var state =
                new ClusterApi.LocalState("s1n1", 1, "0.2.0", null, null, null, List.of(), List.of(), List.of(), null);
        var report = new ClusterReport(new ClusterApi.Placement(1, 5, List.of(), List.of()), Map.of("s1n1", state));

        assertThat(report.formatText()).contains("s1n1 runs version 0.2.0, which does not report");
    }
}
