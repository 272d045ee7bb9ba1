package io.sagaledger.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.consensus.NodeIds;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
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
