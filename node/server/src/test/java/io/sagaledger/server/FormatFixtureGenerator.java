package io.sagaledger.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.server.config.ClusterInitializer;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Writes the archive that {@link FormatFixtureTest} opens. See docs/internals/storage-format.md for the command. */
@EnabledIfSystemProperty(named = "fixture.output", matches = ".+")
class FormatFixtureGenerator {
    /** The entry with the configuration lines that belong to the data. */
    static final String IDENTITY_ENTRY = "identity.yaml";

    static final String CHECKPOINTED_TRANSFER = "{'payer':1,'payee':2,'amount':100,'reference':'invoice 7'}";
    static final String CHECKPOINTED_HOLD = "{'payer':1,'payee':3,'amount':50,'timeout_ms':60000}";
    static final String LOGGED_TRANSFER = "{'payer':2,'payee':3,'amount':30}";
    static final String LOGGED_HOLD = "{'payer':3,'payee':1,'amount':20,'timeout_ms':20000}";

    static String formatAccount(int id) {
        return "{'id':%d,'currency':'EUR','participant':'bank','opening_balance':1000,'limits':{'daily':500}}"
                .formatted(id);
    }

    @Test
    @Timeout(300)
    void writeFixture(@TempDir Path directory) throws Exception {
        Path configFile = directory.resolve(ClusterInitializer.CONFIG_FILE);
        try (InProcessCluster cluster = new InProcessCluster(directory)) {
            String config = Files.readString(configFile);
            Files.writeString(configFile, config + "tuning: {checkpoint_log_bytes: 1}\n");
            cluster.startAllNodes();
            writeCheckpointedContent(cluster);

            // A start indexes the checkpointed history, which writes the index runs.
            Files.writeString(configFile, config);
            cluster.closeAllNodes();
            cluster.startAllNodes();
            cluster.callApi(0, "POST", "/v1/transfers", LOGGED_TRANSFER);
            cluster.callApi(0, "POST", "/v1/holds", LOGGED_HOLD);
            assertThat(cluster.callApi(0, "GET", "/v1/audit", "")
                            .get("in_flight")
                            .asInt())
                    .isEqualTo(2);
        }
        writeArchive(directory, Path.of(System.getProperty("fixture.output")));
    }

    private static void writeCheckpointedContent(InProcessCluster cluster) throws Exception {
        cluster.callApi(0, "PUT", "/v1/participants/bank", "{}");
        cluster.callApi(0, "POST", "/v1/participants/bank/tokens", "");
        cluster.callApi(0, "PUT", "/v1/fees/EUR", "{'fixed':1,'basis_points':0}");
        for (int id = 1; id <= 3; id++) {
            cluster.callApi(0, "POST", "/v1/accounts", formatAccount(id));
        }
        String transferId = cluster.callApi(0, "POST", "/v1/transfers", CHECKPOINTED_TRANSFER)
                .get("id")
                .asText();
        cluster.callApi(0, "POST", "/v1/transfers/" + transferId + "/refunds", "{'amount':10}");
        cluster.callApi(0, "POST", "/v1/holds", CHECKPOINTED_HOLD);
        // These fill complete history pages.
        for (int amount = 1; amount <= 40; amount++) {
            cluster.callApi(0, "POST", "/v1/accounts/1/deposits", "{'amount':" + amount + "}");
        }
        // Each audit logs a cut in every shard, which makes further checkpoints due.
        for (int count = 0; count < 30; count++) {
            cluster.callApi(0, "GET", "/v1/audit", "");
        }
    }

    private static void writeArchive(Path directory, Path archive) throws IOException {
        try (ZipOutputStream output = new ZipOutputStream(Files.newOutputStream(archive));
                Stream<Path> files = Files.walk(directory)) {
            output.putNextEntry(new ZipEntry(IDENTITY_ENTRY));
            for (String line : Files.readAllLines(directory.resolve(ClusterInitializer.CONFIG_FILE))) {
                if (line.startsWith("cluster_id:") || line.startsWith("key_hash_seed:")) {
                    output.write((line + "\n").getBytes(StandardCharsets.UTF_8));
                }
            }
            for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
                String name = directory.relativize(file).toString();
                if (name.contains("/data/")) {
                    output.putNextEntry(new ZipEntry(name));
                    Files.copy(file, output);
                }
            }
        }
    }
}
