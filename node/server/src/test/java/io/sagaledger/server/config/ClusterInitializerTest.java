package io.sagaledger.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.sagaledger.model.Tokens;
import io.sagaledger.replica.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the files of {@code init}, and their syncs with the JDK Flight Recorder. No node starts, so the host is never dialed. */
class ClusterInitializerTest {
    private static final InitOptions OPTIONS = new InitOptions(1, 5, 2, 7100, List.of("node.example"), true, null);
    private static final String WRITE_EVENT = "jdk.FileWrite";
    private static final String SYNC_EVENT = "jdk.FileForce";

    @TempDir
    private static Path root;

    private static Path directory;
    private static Map<Path, Instant> lastWriteTimes;
    private static Map<Path, Instant> lastSyncTimes;

    @BeforeAll
    static void recordInitialization(@TempDir Path recordingDirectory) throws Exception {
        directory = root.resolve("new/cluster");
        Path recordingFile = recordingDirectory.resolve("init.jfr");
        try (Recording recording = new Recording()) {
            recording.enable(WRITE_EVENT).withoutThreshold();
            recording.enable(SYNC_EVENT).withoutThreshold();
            recording.start();
            ClusterInitializer.initializeCluster(directory, OPTIONS);
            recording.dump(recordingFile);
        }
        List<RecordedEvent> events = RecordingFile.readAllEvents(recordingFile);
        lastWriteTimes = findLastTimes(events, WRITE_EVENT);
        lastSyncTimes = findLastTimes(events, SYNC_EVENT);
    }

    @ParameterizedTest
    @CsvSource({
        "3, a, 32, 2",
        "1, a, 40, 4",
        "1, a b c d e, 7, 2",
        "1, a b c d e, 8, 4",
        "2, a b c d e, 8, 2",
        "1, a a a a a, 8, 2"
    })
    void selectsWorkerCountByCoresPerNode(int nodesPerSite, String hosts, int coresPerHost, int expectedCount) {
        assertThat(InitOptions.selectWorkerCount(nodesPerSite, List.of(hosts.split(" ", -1)), coresPerHost))
                .isEqualTo(expectedCount);
    }

    @ParameterizedTest
    @CsvSource({"1, 60", "3, 60", "5, 75", "10, 100", "20, 100"})
    void selectsShardCountThatLoadsAllNodesEvenly(int nodesPerSite, int expectedCount) {
        int shardCount = InitOptions.selectShardCount(nodesPerSite);
        Topology topology = Topology.createUniform(shardCount, nodesPerSite, 1);

        assertThat(shardCount).isEqualTo(expectedCount);
        assertThat(IntStream.range(0, shardCount)
                        .boxed()
                        .collect(Collectors.groupingBy(shard -> topology.getNode(shard, 0), Collectors.counting()))
                        .values())
                .containsOnly((long) shardCount / nodesPerSite);
    }

    @Test
    void syncsEachFileAndItsDirectoryAfterTheLastWrite() {
        // The three TLS files and the configuration are written under temporary names.
        assertThat(lastWriteTimes.keySet())
                .filteredOn(file -> directory.resolve("s1n1").equals(file.getParent()))
                .hasSizeGreaterThanOrEqualTo(4);
        lastWriteTimes.forEach((file, writeTime) -> {
            assertThat(lastSyncTimes.get(file)).as("sync of %s", file).isAfter(writeTime);
            assertThat(lastSyncTimes.get(file.getParent()))
                    .as("sync of the directory of %s", file)
                    .isAfter(writeTime);
        });
    }

    @Test
    void syncsTheParentOfEachNewFileAndDirectory() throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            assertThat(paths.skip(1).map(Path::getParent).distinct()).isSubsetOf(lastSyncTimes.keySet());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"cluster.json", "sagaledger.yaml", "ca.key", "s1n1/node.key", "s1n1/sagaledger.yaml"})
    void restrictsSecretFileToOwner(String file) throws IOException {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(directory.resolve(file))))
                .isEqualTo("rw-------");
    }

    @Test
    void keepsOperatorTokenOutOfConfig() throws IOException {
        String token = new ObjectMapper()
                .readTree(directory.resolve("cluster.json").toFile())
                .get("operator_token")
                .asText();

        assertThat(readConfig()).doesNotContain(token).contains(Tokens.hashToken(token));
    }

    @Test
    void neverOverwritesCluster() throws IOException {
        String config = readConfig();

        assertThatThrownBy(() -> ClusterInitializer.initializeCluster(directory, OPTIONS))
                .hasMessageContaining("never overwrites");
        assertThat(readConfig()).isEqualTo(config);
    }

    @Test
    void rejectsHostCountThatMatchesNeitherSitesNorNodes() {
        assertThatThrownBy(() ->
                        new InitOptions(2, 10, 2, 7100, List.of("a.example", "b.example", "c.example"), null, null))
                .hasMessageContaining("--hosts has 3 entries");
    }

    private static String readConfig() throws IOException {
        return Files.readString(directory.resolve(ClusterInitializer.CONFIG_FILE));
    }

    private static Map<Path, Instant> findLastTimes(List<RecordedEvent> events, String eventName) {
        Map<Path, Instant> times = new HashMap<>();
        for (RecordedEvent event : events) {
            if (event.getEventType().getName().equals(eventName) && event.getString("path") != null) {
                times.merge(
                        Path.of(event.getString("path")).normalize(),
                        event.getEndTime(),
                        BinaryOperator.maxBy(Comparator.naturalOrder()));
            }
        }
        times.keySet().removeIf(path -> !path.startsWith(root));
        return times;
    }
}
