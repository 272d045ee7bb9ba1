package io.sagaledger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class VerifyCommandTest {
    @Test
    void keepsPromisesWhenTwoMachinesAreLostWithTheirDisks(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
        int exitCode = Main.executeCommand(
                "verify",
                "--seed=1",
                "--duration-s=12",
                "--rate=30",
                "--nodes-per-site=1",
                "--shards=5",
                "--faults=site_and_machine_loss",
                "--output-directory=" + directory);

        assertThat(exitCode).isZero();
        assertThat(Main.executeCommand("verify", "--history=" + directory.resolve("history.ndjson")))
                .isZero();
    }
}
