package io.sagaledger.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SettlingDetectorTest {
    private final SettlingDetector detector = new SettlingDetector(0);
    private long epochSum;
    private long transferCount;
    private long seconds;

    @Test
    void countsABusyCompilerOnlyDuringTheFirstLoadAndAChangeOfOwnerAlways() {
        assertThat(runWithBusyCompiler(100, 0)).isTrue();
        assertThat(runWithBusyCompiler(25, 4_000)).isTrue();
        assertThat(runWithBusyCompiler(15, 4_000)).isFalse();

        epochSum++;
        assertThat(runWithBusyCompiler(3, 4_000)).isTrue();
        assertThat(runWithBusyCompiler(3, 4_000)).isFalse();
    }

    private boolean runWithBusyCompiler(int durationSeconds, int transfersPerSecond) {
        boolean settling = false;
        for (int count = 0; count < durationSeconds; count++) {
            seconds++;
            transferCount += transfersPerSecond;
            settling = detector.isSettling(epochSum, 900 * seconds, transferCount, 1_000_000_000 * seconds);
        }
        return settling;
    }
}
