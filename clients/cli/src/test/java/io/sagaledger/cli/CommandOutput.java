package io.sagaledger.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;

/** Runs commands in this process. */
final class CommandOutput {
    private CommandOutput() {}

    /** Returns the standard output of the command with {@code arguments}. */
    static String captureOutput(int expectedExitCode, String... arguments) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        PrintStream originalOutput = System.out;
        System.setOut(new PrintStream(output, true, UTF_8));
        try {
            assertThat(Main.executeCommand(arguments))
                    .as("exit code of %s", String.join(" ", arguments))
                    .isEqualTo(expectedExitCode);
        } finally {
            System.setOut(originalOutput);
        }
        return output.toString(UTF_8);
    }
}
