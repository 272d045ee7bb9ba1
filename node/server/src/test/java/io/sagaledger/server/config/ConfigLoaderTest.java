package io.sagaledger.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.server.tls.TlsReloader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No node starts here, so the example hosts are never resolved or dialed. */
class ConfigLoaderTest {
    private static final List<String> HOSTS = List.of("a.example", "b.example", "c.example", "d.example", "e.example");
    private static final InitOptions OPTIONS = new InitOptions(2, 10, 2, 7100, HOSTS, null, null);

    @TempDir
    private static Path directory;

    @BeforeAll
    static void initializeCluster() throws Exception {
        ClusterInitializer.initializeCluster(directory, OPTIONS);
    }

    @Test
    void loadsSameConfigFromClusterDirectoryAndNodeDirectory() {
        int node = NodeIds.parse("s2n2");

        NodeConfig config = ConfigLoader.loadConfig(directory.resolve("s2n2/sagaledger.yaml"), node, null);

        assertThat(config).isEqualTo(ConfigLoader.loadConfig(directory.resolve("sagaledger.yaml"), node, null));
        assertThat(config.self()).isEqualTo(new NodeAddress(node, "b.example", "b.example", 7106, 7107));
        assertThat(config.dataDirectory()).isEqualTo(directory.resolve("s2n2/data"));
        assertThat(new TlsReloader(config.tls(), NodeIds.format(config.self().node()), InstantSource.system())
                        .getApiContext()
                        .isServer())
                .isTrue();
    }

    @Test
    void usesTlsForNonLoopbackHostsUnlessDisabled() throws IOException {
        assertThat(loadText(readConfig().replaceFirst("tls: .*", "")).tls()).isNotNull();
        assertThat(loadText(readConfig().replaceFirst("tls: .*", "tls: false")).tls())
                .isNull();
    }

    @Test
    void acceptsByteOrderMarkAndCrLf() throws IOException {
        assertThat(loadText("\uFEFF" + readConfig().replace("\n", "\r\n\r\n"))).isEqualTo(loadText(readConfig()));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            worker_threads: 2       | worker_thread: 2               | unknown key worker_thread; expected one of
            worker_threads: 2       | limits: {max_body: 1}          | unknown key limits.max_body
            worker_threads: 2       | worker_threads: 1.5            | worker_threads=1.5 must be an integer from 1 to 64
            worker_threads: 2       | retention_hours: 23            | retention_hours=23 must be an integer from 24
            worker_threads: 2       | shards: 10                     | Duplicate field 'shards'
            worker_threads: 2       | tuning: 3                      | tuning must be a YAML mapping
            worker_threads: 2       | peer_proxy: localhost:70000    | must be host:port
            worker_threads: 2       | peer_proxy_within_site: 0      | must be true or false
            worker_threads: 2       | witness_directory: ./data/w    | is inside data_directory
            shards: 10              | # none                         | shards is required
            operator_token_hash: .* | operator_token_hash: secret    | operator_token_hash must match
            api_port: 7102          | api_port: 0                    | nodes[1].api_port=0
            api_port: 7102          | api_port: 7101                 | nodes lists a.example:7101 twice
            id: s5n2                | id: s5n3                       | nodes has no entry with id=s5n2
            node.key                | absent.key                     | absent.key is not readable
            node.key                | node.key, api_certificate: a   | must be set together
            """)
    void namesInvalidKey(String regex, String replacement, String expectedMessage) throws IOException {
        String text = readConfig().replaceFirst(regex, replacement);

        assertThatThrownBy(() -> loadText(text))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void restrictsApprovalHostsOnlyOnRequest() throws IOException {
        assertThat(loadText(readConfig()).approvalHosts().includesHost("a.example"))
                .isTrue();

        ApprovalHosts restricted =
                loadText(readConfig() + "approval_hosts: loopback\n").approvalHosts();
        assertThat(restricted.includesHost("a.example")).isFalse();
        assertThat(restricted.includesHost("127.0.0.1")).isTrue();
    }

    @Test
    void omitsFileContentFromSyntaxError() {
        assertThatThrownBy(() -> loadText("shards: 10\nkey_hash_seed: \"0123456789abcdef\" ]\n"))
                .hasMessageContaining("line=2")
                .hasMessageNotContaining("0123456789abcdef");
    }

    private static String readConfig() throws IOException {
        return Files.readString(directory.resolve("sagaledger.yaml"));
    }

    private static NodeConfig loadText(String text) throws IOException {
        return ConfigLoader.loadConfig(Files.writeString(directory.resolve("edited.yaml"), text), 0, null);
    }
}
