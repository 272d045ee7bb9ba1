package io.sagaledger.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClusterReportTest {
    @Test
    void namesANodeInAPendingRecovery() {
        var state = new ClusterApi.LocalState(
                "s1n1",
                1,
                "0.5.0",
                "recovering",
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                null,
                new ClusterApi.Recovery("7f", false, "2027-02-01T00:00:09Z"),
                null);
        var report = new ClusterReport(new ClusterApi.Placement(1, 5, List.of(), List.of()), Map.of("s1n1", state));

        assertThat(report.formatText()).contains("s1n1 waits for the other participants of the forced recovery 7f");
    }
}
