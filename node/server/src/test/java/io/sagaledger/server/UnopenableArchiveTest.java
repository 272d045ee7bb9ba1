package io.sagaledger.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.server.config.ClusterInitializer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class UnopenableArchiveTest {
    /** Other nodes could upload those cuts. No node can open a path with a null character. */
    @Test
    void logsCutsAndReportsThatNoneIsRestorable(@TempDir Path directory) throws Exception {
        try (InProcessCluster cluster = new InProcessCluster(directory)) {
            Files.writeString(
                    directory.resolve(ClusterInitializer.CONFIG_FILE),
                    "backup_interval_s: 1\n",
                    StandardOpenOption.APPEND);
            cluster.startAllNodes();
            long firstCutNumber = readCutNumber(cluster);

            cluster.callApi(0, "PUT", "/v1/retention", "{'archive_url':'file:///a%00b'}");

            cluster.waitUntil(() -> readCutNumber(cluster) >= firstCutNumber + 4);
            cluster.waitUntil(() -> cluster.sendRequest(0, "GET", "/metrics", "")
                    .body()
                    .contains("sagaledger_backup_age_seconds +Inf"));
            assertThat(cluster.sendRequest(0, "GET", "/metrics", "").body())
                    .contains("sagaledger_backup_uploaded_bytes_total 0");
        }
    }

    private static long readCutNumber(InProcessCluster cluster) throws Exception {
        return cluster.callApi(0, "GET", "/v1/backup", "")
                .path("replicas")
                .path(0)
                .path("cut")
                .asLong();
    }
}
