package io.sagaledger.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.server.tls.TlsReloader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import org.assertj.core.util.Throwables;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
            worker_threads: 2       | shards: 10                     | shards is a duplicate key
            worker_threads: 2       | tuning: 3                      | tuning must be a YAML mapping
            worker_threads: 2       | peer_proxy: localhost:70000    | must be host:port
            worker_threads: 2       | peer_proxy_within_site: 0      | must be true or false
            worker_threads: 2       | witness_directory: ./data/w    | is inside data_directory
            worker_threads: 2       | backup_days:                   | backup_days must be an integer from 1 to 36500
            worker_threads: 2       | backup_days: 7d                | backup_days must be an integer
            worker_threads: 2       | backup_days: [7]               | backup_days must be an integer
            worker_threads: 2       | backup_days: 1:30              | backup_days must be an integer
            worker_threads: 2       | backup_days: 4294967303        | backup_days=4294967303 must be an integer
            worker_threads: 2       | data_directory: null           | data_directory must be a non-empty string
            worker_threads: 2       | data_directory: ~/data         | data_directory must be a path that does not start with ~
            worker_threads: 2       | data_directory: !env DATA      | data_directory has a tag
            worker_threads: 2       | data_directory: *undefined     | undefined alias
            worker_threads: 2       | limits: &limits {a: *limits}   | is nested too deeply
            worker_threads: 2       | restored_from:                 | restored_from must be a YAML mapping
            tls: .*                 | tls: maybe                     | tls must be true or false
            tls: .*                 | tls: {key: node.key}           | unknown key tls.key
            (?s)nodes:.*            | nodes:                         | nodes must be a list
            (?s)nodes:.*            | nodes: [s1n1]                  | nodes[0] must be a YAML mapping
            (?s)nodes:.*            | nodes: [~]                     | nodes[0] must be a YAML mapping
            , api_port: 7102        | ''                             | nodes[1].api_port is required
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
    void resolvesAliasesAndMergeKeys() throws IOException {
        NodeConfig config = loadText(readConfig()
                        .replace("- {id: s1n1,", "- &first {listen_host: 0.0.0.0, id: s1n1,")
                        .replace("- {id: s2n1,", "- {<<: *first, id: s2n1,")
                + "witness_directory: &witnesses /mnt/second\ndisk_witness_directory: *witnesses\n");

        assertThat(config.diskWitnessDirectory()).isEqualTo(Path.of("/mnt/second"));
        assertThat(config.nodes()).contains(new NodeAddress(NodeIds.parse("s2n1"), "b.example", "0.0.0.0", 7104, 7105));
    }

    @ParameterizedTest
    @ValueSource(strings = {"030", "+30", "3_0", "0x1e", "\"30\""})
    void readsEverySpellingOfAnInteger(String text) throws IOException {
        NodeConfig config = loadText(readConfig() + "backup_days: " + text);

        assertThat(config.archive().backupRetention()).isEqualTo(Duration.ofDays(30));
        assertThat(config.carriedSettings().formatPortableSettings()).containsExactly("backup_days: 30");
    }

    @Test
    void keepsTheTextOfAStringThatLooksLikeAnotherType() throws IOException {
        NodeConfig config = loadText(readConfig().replaceFirst("key_hash_seed: .*", "key_hash_seed: 0000000000000010")
                + "data_directory: no");

        assertThat(config.cluster().keyHashSeed()).isEqualTo(16);
        assertThat(config.dataDirectory()).hasFileName("no");
    }

    @ParameterizedTest
    @ValueSource(strings = {"tls: true", "tls: on", "tls:", "tls: {}\nlimits:\n  # max_connections: 1\ntuning: ~"})
    void usesTheDefaultsForAnEnabledOrEmptySection(String lines) throws IOException {
        assertThat(loadText(readConfig().replaceFirst("tls: .*", lines))).isEqualTo(loadText(readConfig()));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            key_hash_seed: .* | key_hash_seed: [SECRET]                                 | key_hash_seed
            key_hash_seed: .* | key_hash_seed: SECRET                                   | key_hash_seed
            shards: 10        | shards: SECRET                                          | shards
            tls: .*           | limits: {key_hash_seed:SECRET}                          | limits.key_hash_seed
            tls: .*           | limits: SECRET                                          | limits
            tls: .*           | peer_proxy: user:SECRET@proxy.example:1                 | peer_proxy
            tls: .*           | read_only_archive_url: {key: SECRET}                    | read_only_archive_url
            tls: .*           | archive_key_file: SECRET                                | archive_key_file
            tls: .*           | tls: {private_key: -----BEGIN PRIVATE KEY----- SECRET}  | tls.private_key
            tls: .*           | tls: SECRET                                             | tls
            """)
    void omitsASecretFromTheError(String regex, String replacement, String expectedKey) throws IOException {
        String secret = "1234567890123456";
        String text = readConfig().replaceFirst(regex, replacement.replace("SECRET", secret.repeat(4)));

        ConfigException error = catchThrowableOfType(ConfigException.class, () -> loadText(text));

        assertThat(error).hasMessageContaining(expectedKey);
        assertThat(Throwables.getStackTrace(error)).doesNotContain(secret);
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
