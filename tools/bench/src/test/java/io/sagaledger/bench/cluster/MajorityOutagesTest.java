package io.sagaledger.bench.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MajorityOutagesTest {
    @ParameterizedTest
    @CsvSource({
        "'', '', 0",
        "s1, '', 0",
        "'', s1 s2, 0",
        "s2, s2 s3, 0",
        "s1 s2, '', 10000",
        "'', s1 s2 s3, 10000",
        "s1, s2 s3, 10000"
    })
    void countsGapBetweenReportsOnlyWithEvidence(String reportingSites, String downSites, long expectedMillis) {
        var outages = new MajorityOutages();
        outages.startPolling(0);
        Fault.parseTargets(reportingSites).forEach(outages::recordNoMajority);
        Fault.parseTargets(downSites).forEach(outages::recordSiteDown);

        outages.recordMajority(10_000);
        outages.recordMajority(20_000);

        assertThat(outages.getTotalMillis()).isEqualTo(expectedMillis);
    }
}
