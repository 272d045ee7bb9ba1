package io.sagaledger.devcluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.io.TempDir;

class ProcessLookupTest {
    @RepeatedTest(10)
    void findsProcessFromItsStartUntilItIsKilled(@TempDir Path directory) throws Exception {
        var processes = new JavaProcesses(directory);
        Process process = processes.startProcess("node", List.of(), SleepingProgram.class.getName(), List.of());
        try {
            for (int attempt = 0; attempt < 500; attempt++) {
                assertThat(processes.findProcess("node", process.pid())).isNotNull();
            }
            assertThat(processes.findProcess("other", process.pid())).isNull();
        } finally {
            JavaProcesses.killProcesses(List.of(process.toHandle()));
        }
        assertThat(processes.findProcess("node", process.pid())).isNull();
    }

    static final class SleepingProgram {
        public static void main(String[] arguments) throws InterruptedException {
            Thread.sleep(60_000);
        }
    }
}
