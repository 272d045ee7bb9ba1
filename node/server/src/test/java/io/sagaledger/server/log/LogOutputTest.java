package io.sagaledger.server.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LogOutputTest {
    @Test
    void dropsAndReportsOutputInsteadOfBlocking() {
        ByteArrayOutputStream target = new ByteArrayOutputStream();
        LogOutput output = LogOutput.start(new PrintStream(target, false, StandardCharsets.UTF_8), LogFormat.TEXT);
        byte[] line = ("x".repeat(1023) + "\n").getBytes(StandardCharsets.UTF_8);

        // Every write to the target takes its monitor.
        synchronized (target) {
            for (int writtenBytes = 0; writtenBytes < 5 * LogOutput.MAX_QUEUED_BYTES; writtenBytes += line.length) {
                output.write(line, 0, line.length);
            }
        }
        output.awaitWritten(Duration.ofSeconds(30));

        assertThat(target.size()).isBetween(LogOutput.MAX_QUEUED_BYTES, 3 * LogOutput.MAX_QUEUED_BYTES);
        assertThat(target.toString(StandardCharsets.UTF_8).lines().toList().getLast())
                .contains("dropped_bytes=");
    }
}
