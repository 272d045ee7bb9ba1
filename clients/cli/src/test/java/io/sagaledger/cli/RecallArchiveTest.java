package io.sagaledger.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sagaledger.client.ClientConfig;
import io.sagaledger.client.NewAccount;
import io.sagaledger.client.NewRecall;
import io.sagaledger.client.NewTransfer;
import io.sagaledger.client.SagaledgerClient;
import io.sagaledger.client.Transfer;
import io.sagaledger.devcluster.ClusterOptions;
import io.sagaledger.devcluster.LocalCluster;
import io.sagaledger.devcluster.NetworkProfile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Recalls a payment of which, like of its refund, only the archive has a record. */
class RecallArchiveTest {
    private static final ClusterOptions OPTIONS = new ClusterOptions(1, 1, NetworkProfile.NONE);
    private static final List<String> SITES = List.of("s1", "s2", "s3", "s4", "s5");

    @Test
    @Timeout(400)
    void returnsAnArchivedPaymentAfterThirteenMonthsAndARestore(@TempDir Path directory) throws Exception {
        Path backupDirectory = directory.resolve("backup");
        TestArchive archive;
        NewRecall request;
        Transfer recall;
        try (LocalCluster source = LocalCluster.create(directory.resolve("source"), OPTIONS)) {
            archive = new TestArchive(directory, source);
            source.setLocalHistorySeconds(1);
            source.enableClockOffsets();
            source.startNodes();
            ClientConfig config = source.readClusterFile().createClientConfig();
            archive.enableArchiving(new ApiCaller(config.nodes(), config.token()));
            try (var client = new SagaledgerClient(config)) {
                client.createAccount(new NewAccount(1, "EUR", 100_000)).join();
                client.createAccount(new NewAccount(2, "EUR", 0)).join();
                String id = client.createTransfer(new NewTransfer("payment", 1, 2, 100))
                        .join()
                        .id();
                client.createRefund(id, "refund", 40).join();

                source.setClockOffset(SITES, Duration.ofDays(396));
                await().atMost(Duration.ofMinutes(3))
                        .ignoreExceptionsInstanceOf(UncheckedIOException.class)
                        .until(() -> {
                            fillHistory(client);
                            return !hasFirstSegment(source.getDirectory());
                        });

                request = new NewRecall(id, "recall", "FRAD");
                recall = client.createRecall(request).join();
                assertThat(recall.amount()).isEqualTo(60);
                assertThat(Duration.between(Instant.now(), Instant.parse(recall.deadline())))
                        .isGreaterThan(Duration.ofDays(396 + 20));
                // The node that answers can be a follower that has not applied the recall yet.
                await().untilAsserted(
                                () -> assertThat(new ApiCaller(config.nodes(), config.token()).readText("/metrics"))
                                        .containsPattern("sagaledger_recalls_open\\{shard=\"0\"} 1"));
            }
            CommandOutput.captureOutput(
                    0, "backup", "--cluster=" + source.getDirectory(), "--output=" + backupDirectory);
        }

        try (LocalCluster restored = LocalCluster.createFromBackup(
                directory.resolve("restored"),
                OPTIONS,
                List.of("--backup=" + backupDirectory, archive.getKeyOption()))) {
            restored.startNodes();
            try (var client = new SagaledgerClient(restored.readClusterFile().createClientConfig())) {
                assertThat(client.createRecall(request).join()).isEqualTo(recall);
                assertThat(client.acceptRecall(recall.id()).join().capturedAmount())
                        .isEqualTo(60);
                assertThat(client.getTransfer(request.id()).join().refundedAmount())
                        .isEqualTo(100);
            }
        }
    }

    private static void fillHistory(SagaledgerClient client) {
        IntStream.range(0, 500)
                .mapToObj(_ ->
                        client.createTransfer(new NewTransfer(UUID.randomUUID().toString(), 1, 2, 1)))
                .toList()
                .forEach(CompletableFuture::join);
    }

    private static boolean hasFirstSegment(Path directory) throws IOException {
        try (Stream<Path> files = Files.walk(directory)) {
            return files.anyMatch(file -> file.getFileName().toString().startsWith("history-0-"));
        }
    }
}
