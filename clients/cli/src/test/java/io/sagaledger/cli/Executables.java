package io.sagaledger.cli;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;

/** Finds the programs that tests need on the PATH. */
final class Executables {
    private Executables() {}

    /** Skips the calling test if the program is missing, except in CI. */
    static File findExecutable(String name) {
        Optional<Path> executable = Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
                .map(directory -> Path.of(directory, name))
                .filter(Files::isExecutable)
                .findFirst();
        String message = name + " is not on the PATH";
        assumeTrue(executable.isPresent() || System.getenv("CI") != null, message);
        return executable.orElseThrow(() -> new AssertionError(message)).toFile();
    }
}
