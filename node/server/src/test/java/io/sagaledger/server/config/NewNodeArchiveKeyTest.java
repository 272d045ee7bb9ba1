package io.sagaledger.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sagaledger.archive.EncryptedObjectStore;
import io.sagaledger.archive.ObjectStore;
import io.sagaledger.consensus.NodeIds;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NewNodeArchiveKeyTest {
    @Test
    void copiesTheKeyFileBetweenLocalNodesAndOtherwiseReportsIt(@TempDir Path directory) throws Exception {
        ClusterInitializer.initializeCluster(
                directory, new InitOptions(1, 5, 2, 7100, List.of("a.example"), true, null));
        Files.writeString(
                directory.resolve(ClusterInitializer.CONFIG_FILE),
                "archive_key_file: keys/archive.key\n",
                StandardOpenOption.APPEND);
        writeKeyFile(directory.resolve("s1n1"), "outdated");

        assertThat(addNode(directory, "s1n2", "127.0.0.1", 7200)).contains(Path.of("keys/archive.key"));

        writeKeyFile(directory.resolve("s1n2"), "current");
        assertThat(addNode(directory, "s2n2", "127.0.0.1", 7202)).isEmpty();
        assertThat(directory.resolve("s2n2/keys/archive.key")).hasContent("current");
        assertThat(addNode(directory, "s3n2", "b.example", 7204)).isPresent();
    }

    @Test
    void givesEveryInitialAndLaterNodeTheGeneratedKey(@TempDir Path directory) throws Exception {
        ClusterInitializer.initializeCluster(
                directory, new InitOptions(1, 5, 2, 7100, List.of("a.example"), true, null));
        String keys = Files.readString(directory.resolve("archive.key"));

        assertThat(addNode(directory, "s3n2", "b.example", 7204)).isEmpty();

        assertThat(keys).matches("[0-9a-f]{64}\n");
        assertThat(List.of(".", "s1n1", "s5n1", "s3n2"))
                .map(name -> directory.resolve(name).resolve("archive.key"))
                .allSatisfy(file -> {
                    assertThat(file).hasContent(keys);
                    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                            .isEqualTo("rw-------");
                });
    }

    @Test
    void startsWithoutTheDefaultKeyFileButUploadsNothing(@TempDir Path directory) throws Exception {
        ClusterInitializer.initializeCluster(
                directory, new InitOptions(1, 5, 2, 7100, List.of("a.example"), true, null));
        Files.delete(directory.resolve("s1n1/archive.key"));
        NodeConfig config =
                ConfigLoader.loadConfig(directory.resolve(ClusterInitializer.CONFIG_FILE), NodeIds.parse("s1n1"), null);
        Path archiveDirectory = directory.resolve("archive");

        try (ObjectStore store = EncryptedObjectStore.open(
                "file://" + archiveDirectory, config.archive().keyFile())) {
            assertThatThrownBy(() -> store.putObject("object", new byte[1])).hasMessageContaining("s1n1/archive.key");
        }
        assertThat(archiveDirectory).doesNotExist();
    }

    private static void writeKeyFile(Path nodeDirectory, String content) throws Exception {
        Files.writeString(Files.createDirectory(nodeDirectory.resolve("keys")).resolve("archive.key"), content);
    }

    /** Returns the key file that the new node lacks. */
    private static Optional<Path> addNode(Path directory, String nodeId, String host, int apiPort) throws Exception {
        int node = NodeIds.parse(nodeId);
        ClusterDirectory cluster = new ClusterDirectory(directory);
        cluster.prepareNode(NodeAddress.createValidated(node, host, apiPort, apiPort + 1))
                .writeFiles();
        return cluster.findMissingArchiveKeyFile(node);
    }
}
