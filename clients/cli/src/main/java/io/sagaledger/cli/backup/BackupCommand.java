package io.sagaledger.cli.backup;

import io.sagaledger.cli.api.ConnectionOptions;
import io.sagaledger.client.ClientConfig;
import io.sagaledger.server.backup.BackupManifest;
import io.sagaledger.storage.file.LocalFileSystem;
import io.sagaledger.storage.file.OwnerOnly;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code backup} command. */
@Command(name = "backup", description = "Copy a running cluster at one consistent cut.", sortOptions = false)
public final class BackupCommand implements Callable<Integer> {
    private static final int MAX_ATTEMPTS = 3;
    private static final Duration RETRY_DELAY = Duration.ofSeconds(3);
    private static final long BYTES_PER_MIB = 1 << 20;

    @Mixin
    private ConnectionOptions connection = new ConnectionOptions();

    @Option(names = "--output", required = true, paramLabel = "DIRECTORY", description = "A new or empty directory.")
    private Path outputDirectory;

    @Option(
            names = "--rate-mib-s",
            paramLabel = "RATE",
            description = "The limit on the download rate. Default: ${DEFAULT-VALUE}.")
    private int mibPerSecond = 100;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (mibPerSecond < 1) {
            throw new IllegalArgumentException("--rate-mib-s=%d must be at least 1".formatted(mibPerSecond));
        }
        ClientConfig config = connection.createConfig();
        createOutputDirectory();
        BackupManifest manifest = copyCluster(config);
        manifest.writeTo(outputDirectory);
        System.out.printf(
                "Wrote %d shards, %d bytes, to %s. The backup has every write acknowledged before %s.%n",
                manifest.shardCount(), manifest.countFileBytes(), outputDirectory, manifest.startedAt());
        return 0;
    }

    private void createOutputDirectory() throws IOException {
        LocalFileSystem.createDirectoriesDurably(outputDirectory.toAbsolutePath());
        if (!LocalFileSystem.isEmptyDirectory(outputDirectory)) {
            throw new IllegalArgumentException("--output=%s is not empty".formatted(outputDirectory));
        }
        // A backup contains the participants' signing secrets.
        Files.setPosixFilePermissions(outputDirectory, OwnerOnly.DIRECTORY.value());
    }

    private BackupManifest copyCluster(ClientConfig config) throws IOException, InterruptedException {
        Instant retryDeadline = Instant.now().plus(config.retryTimeout());
        for (int attemptCount = 1; ; attemptCount++) {
            try (BackupAttempt attempt =
                    new BackupAttempt(config, outputDirectory, new RateLimiter(mibPerSecond * BYTES_PER_MIB))) {
                return attempt.copyCluster();
            } catch (IOException error) {
                if (attemptCount >= MAX_ATTEMPTS && Instant.now().isAfter(retryDeadline)) {
                    throw error;
                }
                System.err.println("Starting again at a new cut: " + error.getMessage());
                Thread.sleep(RETRY_DELAY);
            }
        }
    }
}
