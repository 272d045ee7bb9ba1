package io.sagaledger.bench.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HostWaitTimesTest {
    @Test
    void readsIoWaitAndStealFromTheTotalsLine() {
        assertThat(HostWaitTimes.parseStatistics("cpu  1 2 3 4 500 6 7 80 0 0\ncpu0 1 2 3 4 5 6 7 8 0 0\n"))
                .isEqualTo(new HostWaitTimes(5_000_000_000L, 800_000_000));
    }
}
