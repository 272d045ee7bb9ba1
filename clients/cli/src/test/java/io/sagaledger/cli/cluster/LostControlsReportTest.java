package io.sagaledger.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.client.Audit;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LostControlsReportTest {
    @Test
    void namesTheEarliestLossOfThisRecovery() {
        List<Audit.Gap> gaps = List.of(
                new Audit.Gap(0, "2027-01-01T00:00:00Z", "2027-01-01T01:00:00Z"),
                new Audit.Gap(0, "2027-02-01T00:00:09Z", "2027-02-01T01:00:00Z"),
                new Audit.Gap(1, "2027-02-01T00:00:05Z", "2027-02-01T01:00:00Z"),
                new Audit.Gap(2, "2027-01-01T00:00:00Z", "2027-01-01T01:00:00Z"));
        Audit audit = new Audit(Map.of(), 0, new Audit.Losses(0, Map.of(), List.of(), gaps));

        assertThat(LostControlsReport.formatAccountControls(audit, Set.of(0, 1)::contains))
                .contains("since 2027-02-01T00:00:05Z");
    }
}
