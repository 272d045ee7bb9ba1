package io.sagaledger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;

/** Unpacks the distribution archive, and runs shell scripts beside it. */
final class Distribution {
    private Distribution() {}

    /** Creates the installation {@code with space} and the link {@code sagaledger} in {@code directory}. */
    static void unpackArchive(Path directory) throws Exception {
        Files.copy(Path.of(System.getProperty("distribution.archive")), directory.resolve("archive.tar.gz"));
        runShell(directory, 0, """
                mkdir 'with space'
                tar -xzf archive.tar.gz --strip-components=1 -C 'with space'
                ln -s 'with space/bin/sagaledger' .
                """);
    }

    /** Returns the standard output and standard error of {@code script}. */
    static String runShell(Path directory, int expectedExitCode, String script) throws Exception {
        Path outputFile = directory.resolve("output.txt");
        ProcessBuilder builder = new ProcessBuilder("sh", "-ec", script)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile());
        builder.environment().put("SAGALEDGER_CLUSTER", "cluster");
        int exitCode = builder.start().waitFor();
        String output = Files.readString(outputFile);
        assertThat(exitCode)
                .as("exit code of %s, which printed:%n%s", script, output)
                .isEqualTo(expectedExitCode);
        return output;
    }
}
