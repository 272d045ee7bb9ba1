package io.sagaledger.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import com.fasterxml.jackson.databind.JsonNode;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.server.config.ClusterInitializer;
import io.sagaledger.server.config.NodeConfig;
import io.sagaledger.storage.file.MappedWitness;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Starts a cluster on committed data directories. A failure means that a change has made existing data unreadable. */
@Timeout(180)
class FormatFixtureTest {
    /** The fixture has a fixed cluster id, so concurrent runs would share the witnesses in the default directory. */
    @TempDir(factory = WitnessDirectoryFactory.class)
    private Path witnessDirectory;

    static final class WitnessDirectoryFactory implements TempDirFactory {
        @Override
        public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext extension)
                throws IOException {
            return Files.createTempDirectory(MappedWitness.DEFAULT_DIRECTORY, "sagaledger-fixture-");
        }
    }

    @Test
    void servesDataOfFormatVersion1(@TempDir Path directory) throws Exception {
        try (InProcessCluster cluster = new InProcessCluster(directory)) {
            installFixture(cluster, directory);
            cluster.startAllNodes();

            // Both holds were open when the fixture was written, and their deadlines have passed since.
            cluster.waitUntil(() ->
                    cluster.callApi(0, "GET", "/v1/audit", "").get("in_flight").asInt() == 0);
            for (String hold : List.of(FormatFixtureGenerator.CHECKPOINTED_HOLD, FormatFixtureGenerator.LOGGED_HOLD)) {
                assertThat(cluster.callApi(1, "POST", "/v1/holds", hold)
                                .get("reason")
                                .asText())
                        .isEqualTo("expired");
            }
            checkBalances(cluster);
            checkRetries(cluster);
            checkBalances(cluster);

            JsonNode entries = cluster.callApi(3, "GET", "/v1/accounts/1/entries?limit=100", "");
            assertThat(entries.findValuesAsText("type").reversed())
                    .hasSize(46)
                    .startsWith("opening", "hold", "settle", "credit", "hold", "deposit")
                    .endsWith("release");
            assertThat(cluster.callApi(4, "GET", "/v1/participants", "").findValuesAsText("name"))
                    .containsExactly("bank");
            assertThat(cluster.callApi(4, "POST", "/v1/transfers", "{'payer':3,'payee':2,'amount':5}")
                            .get("fee")
                            .asInt())
                    .isOne();
        }
    }

    /** The fixture has no witness, like the hosts of 0.1.0 after a reboot. */
    @Test
    @ExpectedToFail(value = "F49", withExceptions = MultipleFailuresError.class)
    void resumesOnFormatVersion1AfterRebootsWithOneSiteAway(@TempDir Path directory) throws Exception {
        try (InProcessCluster cluster = new InProcessCluster(directory)) {
            installFixture(cluster, directory);
            for (int node = 0; node < NodeIds.SITE_COUNT - 1; node++) {
                cluster.startNode(node);
            }

            // Four rebooted sites are promised to resume within 10 s.
            long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(12);
            cluster.waitUntil(() -> cluster.sendRequest(0, "GET", "/readyz", "").statusCode() == 200
                    || System.nanoTime() - deadlineNanos > 0);
            int status = cluster.sendRequest(0, "GET", "/readyz", "").statusCode();

            assertThat(status).isIn(200, 503);
            assertAll(() -> assertThat(status).isEqualTo(200));
        }
    }

    private void installFixture(InProcessCluster cluster, Path directory) throws IOException {
        removeInitialData(cluster);
        extractFixture("/format-1.zip", directory);
        for (String line : Files.readAllLines(directory.resolve(FormatFixtureGenerator.IDENTITY_ENTRY))) {
            cluster.replaceConfigLine(line);
        }
        // The fixture's keys would otherwise have expired a day after it was written.
        Files.writeString(
                directory.resolve(ClusterInitializer.CONFIG_FILE),
                "retention_hours: 876000\nwitness_directory: %s\n".formatted(witnessDirectory),
                StandardOpenOption.APPEND);
        assertThat(cluster.getConfig(0).witnessDirectory()).isEqualTo(witnessDirectory);
    }

    private static void checkBalances(InProcessCluster cluster) throws Exception {
        assertThat(cluster.callApi(0, "GET", "/v1/accounts?ids=1,2,3", "").findValuesAsText("balance"))
                .containsExactly("1729", "1058", "1030");
        assertThat(cluster.callApi(0, "GET", "/v1/audit?deep=true", "").at("/currencies/EUR"))
                .hasToString("{\"issued\":3820,\"balances\":3820,\"open_holds\":0}");
    }

    private static void checkRetries(InProcessCluster cluster) throws Exception {
        JsonNode transfer = cluster.callApi(2, "POST", "/v1/transfers", FormatFixtureGenerator.CHECKPOINTED_TRANSFER);
        assertThat(transfer.get("reference").asText()).isEqualTo("invoice 7");
        assertThat(transfer.get("steps").findValuesAsText("name")).containsExactly("hold", "check", "credit", "settle");
        cluster.callApi(2, "POST", "/v1/transfers/" + transfer.get("id").asText() + "/refunds", "{'amount':10}");
        cluster.callApi(2, "POST", "/v1/transfers", FormatFixtureGenerator.LOGGED_TRANSFER);
        cluster.callApi(2, "POST", "/v1/accounts", FormatFixtureGenerator.formatAccount(1));
    }

    private static void removeInitialData(InProcessCluster cluster) throws IOException {
        for (int node = 0; node < NodeIds.SITE_COUNT; node++) {
            NodeConfig config = cluster.getConfig(node);
            Files.delete(MappedWitness.getPath(
                    config.witnessDirectory(), config.cluster().id(), node));
            Files.move(config.dataDirectory(), config.dataDirectory().resolveSibling("unused"));
        }
    }

    private static void extractFixture(String resource, Path directory) throws IOException {
        try (ZipInputStream input = new ZipInputStream(FormatFixtureTest.class.getResourceAsStream(resource))) {
            for (ZipEntry entry = input.getNextEntry(); entry != null; entry = input.getNextEntry()) {
                Path file = directory.resolve(entry.getName());
                Files.createDirectories(file.getParent());
                Files.copy(input, file);
            }
        }
    }
}
