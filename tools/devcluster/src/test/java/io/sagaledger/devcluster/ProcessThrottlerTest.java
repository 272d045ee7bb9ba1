package io.sagaledger.devcluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@Timeout(30)
class ProcessThrottlerTest {
    @Test
    @EnabledOnOs(OS.LINUX)
    void stopsAProcessInCyclesAndLeavesItRunning() throws Exception {
        Process process = new ProcessBuilder("sleep", "60").start();
        try (var throttler = new ProcessThrottler()) {
            throttler.applyThrottle(new Throttle(List.of(process.pid()), 60));
            for (boolean stopped : List.of(true, false, true)) {
                waitUntilStopped(process, stopped);
            }

            throttler.applyThrottle(new Throttle(List.of(process.pid()), 0));
            // A stopped process would keep SIGTERM pending.
            process.destroy();

            assertThat(process.waitFor()).isEqualTo(128 + 15);
        } finally {
            process.destroyForcibly();
        }
    }

    @Test
    void refusesAPercentageOutsideItsRange() {
        assertThat(Throttle.parseAction("throttle=60")).hasValue(60);
        assertThat(Throttle.parseAction("pause")).isEmpty();
        assertThatThrownBy(() -> Throttle.parseAction("throttle=100")).hasMessageContaining("0 to 99");
    }

    private static void waitUntilStopped(Process process, boolean expected) throws IOException, InterruptedException {
        Path status = Path.of("/proc", Long.toString(process.pid()), "status");
        while (Files.readString(status).contains("State:\tT") != expected) {
            Thread.sleep(1);
        }
    }
}
