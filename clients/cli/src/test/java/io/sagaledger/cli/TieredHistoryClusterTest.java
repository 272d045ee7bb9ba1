package io.sagaledger.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.sagaledger.cli.backup.RestoreCommand;
import io.sagaledger.devcluster.ClusterOptions;
import io.sagaledger.devcluster.LocalCluster;
import io.sagaledger.devcluster.NetworkProfile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Reads the history that a real cluster has moved to an encrypted directory. */
class TieredHistoryClusterTest {
    private static final ClusterOptions OPTIONS = new ClusterOptions(1, 1, NetworkProfile.NONE);
    private static final int TRANSFERS_PER_BATCH = 2_000;
    private static final int FEE_CHANGE_COUNT = 100;
    private static final String PAYMENT = "{'payer':1,'payee':2,'amount':100}";

    private ApiCaller operator;
    private JsonNode original;
    private String originalPath;

    @Test
    @Timeout(400)
    void servesArchivedHistoryBeforeAndAfterARestore(@TempDir Path directory) throws Exception {
        TestArchive archive;
        Path backupDirectory = directory.resolve("backup");
        try (LocalCluster source = LocalCluster.create(directory.resolve("source"), OPTIONS)) {
            archive = new TestArchive(directory, source);
            source.setLocalHistorySeconds(1);
            source.startNodes();
            connectOperator(source);
            archive.enableArchiving(operator);
            createHistory();
            await().atMost(Duration.ofMinutes(2))
                    .ignoreExceptionsInstanceOf(UncheckedIOException.class)
                    .until(() -> listFiles(archive.getObjectDirectory(), "\\d+-0-.*pages")
                                            .size()
                                    >= 2
                            && listFiles(source.getDirectory(), "history-0-.*").isEmpty());
            sendTransfers("local");

            checkHistory();
            CommandOutput.captureOutput(
                    0, "backup", "--cluster=" + source.getDirectory(), "--output=" + backupDirectory);
            archive.waitForCut();
        }

        String backupOption = "--backup=" + backupDirectory;
        try (LocalCluster restored = LocalCluster.createFromBackup(
                directory.resolve("same-url"), OPTIONS, List.of(backupOption, archive.getKeyOption()))) {
            restored.startNodes();
            connectOperator(restored);
            checkHistory();
        }

        // The archive is retired, so its objects are only at a URL that no backup has.
        Files.delete(Path.of(URI.create(archive.getUrl())));
        String archiveOption = "--archive=file://" + archive.getObjectDirectory();
        String noKeyOption = "--directory=" + directory.resolve("no-key");
        assertThat(Main.executeCommand("restore", backupOption, archiveOption, noKeyOption))
                .isEqualTo(1);
        RestoreCommand restoreWithoutKey =
                CommandLine.populateCommand(new RestoreCommand(), backupOption, archiveOption, noKeyOption);
        assertThatThrownBy(restoreWithoutKey::call).hasMessageContainingAll("refers to archived history", "--key-file");
        try (LocalCluster fromArchive = LocalCluster.createFromBackup(
                        directory.resolve("from-archive"), OPTIONS, List.of(archiveOption, archive.getKeyOption()));
                LocalCluster restored = LocalCluster.createFromBackup(
                        directory.resolve("restored"),
                        OPTIONS,
                        List.of(backupOption, archiveOption, archive.getKeyOption()));
                ExecutorService executor = Executors.newSingleThreadExecutor()) {
            Future<?> start = executor.submit(() -> {
                restored.startNodes();
                return null;
            });
            fromArchive.startNodes();
            connectOperator(fromArchive);
            checkHistory();

            start.get();
            connectOperator(restored);
            checkMissingFirstSegment(archive);
            checkHistory();
            assertThat(operator.getResult("POST " + originalPath + "/refunds", "refund", "{'amount':60}")
                            .get("state")
                            .asText())
                    .isEqualTo("completed");

            for (Path file : listFiles(archive.getObjectDirectory(), "\\d+-0-.*pages")) {
                Files.delete(file);
            }
            sendTransfers("last");
        }
    }

    /** Must precede every scan, after which a node can answer from its read-ahead cache. */
    private void checkMissingFirstSegment(TestArchive archive) throws Exception {
        List<Path> files = listFiles(archive.getObjectDirectory(), "\\d+-0-.*pages");
        for (Path file : files) {
            Files.move(file, Path.of(file + ".moved"));
        }
        JsonNode problem = operator.getBody("GET " + originalPath, null, "");
        assertThat(problem.path("code").asText()).isEqualTo("archive_unavailable");
        assertThat(problem.get("detail").asText()).matches("archive object .*/history/0/.*pages is missing");
        assertThat(operator.getErrorCode("POST /v1/transfers", "original", PAYMENT))
                .isEqualTo("archive_unavailable");
        for (Path file : files) {
            Files.move(Path.of(file + ".moved"), file);
        }
    }

    private void connectOperator(LocalCluster cluster) throws Exception {
        operator = new ApiCaller(
                List.of(cluster.getNodes().getLast().url()),
                cluster.readClusterFile().getOperatorToken());
    }

    private void createHistory() throws Exception {
        operator.getResult("POST /v1/accounts", null, "{'id':1,'currency':'EUR','opening_balance':100000}");
        operator.getResult("POST /v1/accounts", null, "{'id':2,'currency':'EUR'}");
        original = operator.getResult("POST /v1/transfers", "original", PAYMENT);
        originalPath = "/v1/transfers/" + original.get("id").asText();
        sendTransfers("archived");
        operator.getLines(
                "POST /v1/batch",
                null,
                "{'op':'put_fee','currency':'USD','fixed':1,'basis_points':0}\n".repeat(FEE_CHANGE_COUNT));
    }

    private void sendTransfers(String keyPrefix) throws Exception {
        String batch = IntStream.range(0, TRANSFERS_PER_BATCH)
                .mapToObj(index -> "{'op':'create_transfer','key':'%s-%d','payer':1,'payee':2,'amount':1}\n"
                        .formatted(keyPrefix, index))
                .collect(Collectors.joining());
        assertThat(operator.getLines("POST /v1/batch", null, batch))
                .hasSize(TRANSFERS_PER_BATCH)
                .allMatch(line -> line.findPath("state").asText().equals("completed"));
    }

    private void checkHistory() throws Exception {
        int transferCount = 1 + 2 * TRANSFERS_PER_BATCH;
        assertThat(operator.readJson(originalPath).get("steps")).isEqualTo(original.get("steps"));
        assertThat(operator.getResult("POST /v1/transfers", "original", PAYMENT))
                .isEqualTo(original);
        assertThat(operator.getLines("GET /v1/events?follow=false", null, "").stream()
                        .flatMap(line -> line.findValuesAsText("key").stream()))
                .hasSize(transferCount)
                .doesNotHaveDuplicates();
        assertThat(readPages("/v1/accounts/2/entries?limit=1000", "transfer_id"))
                .filteredOn(id -> !id.equals("null"))
                .hasSize(transferCount)
                .doesNotHaveDuplicates();
        assertThat(readPages("/v1/audit-log?limit=100", "action"))
                .filteredOn("put_fee"::equals)
                .hasSize(FEE_CHANGE_COUNT);
    }

    private List<String> readPages(String path, String field) throws Exception {
        JsonNode page = operator.readJson(path);
        List<String> values = new ArrayList<>(page.findValuesAsText(field));
        while (page.hasNonNull("next_cursor")) {
            page = operator.readJson(path + "&cursor=" + page.get("next_cursor").asText());
            values.addAll(page.findValuesAsText(field));
        }
        return values;
    }

    private static List<Path> listFiles(Path directory, String namePattern) throws IOException {
        try (Stream<Path> files = Files.walk(Files.createDirectories(directory))) {
            return files.filter(file -> file.getFileName().toString().matches(namePattern))
                    .toList();
        }
    }
}
