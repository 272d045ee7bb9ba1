package io.sagaledger.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.sagaledger.devcluster.ClusterOptions;
import io.sagaledger.devcluster.LocalCluster;
import io.sagaledger.devcluster.NetworkProfile;
import io.sagaledger.model.Settings;
import io.sagaledger.server.backup.BackupManifest;
import io.sagaledger.server.backup.ClusterRestorer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Restores backups whose log time is far from the present. */
class OldBackupTest {
    private static final ClusterOptions OPTIONS = new ClusterOptions(1, 1, NetworkProfile.NONE);
    private static final List<String> SITES = List.of("s1", "s2", "s3", "s4", "s5");

    @Test
    @Timeout(400)
    void keepsRetentionAndCountsItFromTheRestore(@TempDir Path directory) throws Exception {
        Path backupDirectory = directory.resolve("backup");
        JsonNode retention;
        JsonNode original;
        try (LocalCluster source = LocalCluster.create(directory.resolve("source"), OPTIONS)) {
            ApiCaller operator = startCluster(source, Duration.ofDays(-3));
            retention = operator.getResult("PUT /v1/retention", null, "{'key_hours':30,'history_days':2}");
            operator.getResult("POST /v1/accounts", null, "{'id':1,'currency':'EUR'}");
            original = depositFunds(operator);
            assertThat(Main.executeCommand(
                            "backup", "--cluster=" + source.getDirectory(), "--output=" + backupDirectory))
                    .isZero();
        }

        try (LocalCluster restored =
                LocalCluster.createFromBackup(directory.resolve("restored"), OPTIONS, backupDirectory)) {
            ApiCaller operator = startCluster(restored, Duration.ofHours(29));
            assertThat(operator.readJson("/v1/retention")).isEqualTo(retention);
            assertThat(depositFunds(operator)).isEqualTo(original);

            restored.setClockOffset(SITES, Duration.ofHours(31));
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> !depositFunds(operator).equals(original));
        }
        Instant now = Instant.now();
        assertThat(new ClusterRestorer(backupDirectory, now)
                        .getRetention()
                        .getHistoryCutoffMillis(now.plus(Duration.ofDays(2)).toEpochMilli()))
                .isEqualTo(Long.MIN_VALUE);
    }

    @Test
    @Timeout(400)
    void restoresFormat1BackupWhoseLogTimeIsAhead(@TempDir Path directory) throws Exception {
        Path backupDirectory = directory.resolve("backup");
        JsonNode original;
        try (LocalCluster source = LocalCluster.create(directory.resolve("source"), OPTIONS)) {
            ApiCaller operator = startCluster(source, Duration.ofDays(1));
            operator.getResult("PUT /v1/retention", null, "{'history_days':3}");
            operator.getResult("POST /v1/accounts", null, "{'id':1,'currency':'EUR'}");
            original = depositFunds(operator);
            source.setClockOffset(SITES, Duration.ZERO);
            CommandOutput.captureOutput(
                    0, "backup", "--cluster=" + source.getDirectory(), "--output=" + backupDirectory);
        }
        // The command of 0.1.0 writes this manifest for a cluster of any release.
        BackupManifest manifest = BackupManifest.readFrom(backupDirectory);
        new BackupManifest(
                        1,
                        manifest.clusterId(),
                        manifest.keyHashSeed(),
                        manifest.shardCount(),
                        manifest.startedAt(),
                        null,
                        manifest.files())
                .writeTo(backupDirectory);

        assertThat(CommandOutput.captureOutput(
                        0, "restore", "--backup=" + backupDirectory, "--directory=" + directory.resolve("unstarted")))
                .contains("history is kept for 72 hours")
                .doesNotContain("for ever");
        try (LocalCluster restored =
                LocalCluster.createFromBackup(directory.resolve("restored"), OPTIONS, backupDirectory)) {
            ApiCaller operator = startCluster(restored, Duration.ZERO);
            assertThat(operator.readJson("/v1/retention").get("history_days").asInt())
                    .isEqualTo(3);
            assertThat(depositFunds(operator)).isEqualTo(original);
            operator.getResult("PUT /v1/participants/bank", null, "{}");
            assertThat(operator.getResult("POST /v1/participants/bank/tokens", null, "")
                            .get("id")
                            .asLong())
                    .isGreaterThan(Settings.FIRST_RECOVERED_VERSION);
        }
    }

    private static ApiCaller startCluster(LocalCluster cluster, Duration clockOffset) throws Exception {
        cluster.enableClockOffsets();
        cluster.setClockOffset(SITES, clockOffset);
        cluster.startNodes();
        return new ApiCaller(
                List.of(cluster.getNodes().getFirst().url()),
                cluster.readClusterFile().getOperatorToken());
    }

    private static JsonNode depositFunds(ApiCaller operator) throws Exception {
        return operator.getResult("POST /v1/accounts/1/deposits", "key", "{'amount':5}");
    }
}
