package io.sagaledger.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.sagaledger.devcluster.ClusterOptions;
import io.sagaledger.devcluster.LocalCluster;
import io.sagaledger.devcluster.NetworkProfile;
import io.sagaledger.gateway.BuildVersion;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** Unpacks the distribution archive outside the checkout, and uses it from a shell. */
@Timeout(600)
class DistributionIT {
    private static final List<String> SITES = List.of("s1", "s2", "s3", "s4", "s5");
    private static final String DELETE_CACHE = "rm -f 'with space'/lib/node-*.aot*";
    private static final int EXIT_CODE_AFTER_SIGKILL = 137;
    private static final Pattern RELATIVE_LINK = Pattern.compile("]\\(([^)#:\\s]+)[)#]");

    @TempDir
    private static Path directory;

    @BeforeAll
    static void unpackArchive() throws Exception {
        Distribution.unpackArchive(directory);
    }

    @AfterAll
    static void deleteCluster() throws IOException {
        if (LocalCluster.existsIn(directory.resolve("cluster"))) {
            LocalCluster.open(directory.resolve("cluster")).close();
        }
    }

    @Test
    void containsDocumentationAndDeploymentFiles() {
        for (String file : List.of(
                "CHANGELOG.md",
                "docs/cli.md",
                "deploy/grafana-dashboard.json",
                "docs/openapi.yaml",
                "deploy/alerts.yml",
                "deploy/sagaledger@.service")) {
            assertThat(directory.resolve("with space").resolve(file)).isNotEmptyFile();
        }
    }

    @Test
    void containsTheTargetOfEveryRelativeLink() throws IOException {
        List<Path> targets = new ArrayList<>();
        try (Stream<Path> files = Files.walk(directory.resolve("with space"))) {
            for (Path page :
                    files.filter(file -> file.toString().endsWith(".md")).toList()) {
                RELATIVE_LINK
                        .matcher(Files.readString(page))
                        .results()
                        .forEach(link -> targets.add(page.resolveSibling(link.group(1))));
            }
        }
        assertThat(targets).isNotEmpty().allSatisfy(target -> assertThat(target).exists());
    }

    @Test
    void launcherRunsNodeWithoutTheTools() throws Exception {
        assertThat(runNode("")).contains("Starting without an ahead-of-time cache");
    }

    @Test
    void nodeWritesOnlyJsonLinesOnRequest() throws Exception {
        String log = runNode("", "--log-format=json");

        // A line that is still being written has no line feed.
        assertThat(log.substring(0, log.lastIndexOf('\n')).lines())
                .allSatisfy(line -> assertThat(new ObjectMapper().readTree(line).has("message"))
                        .isTrue());
    }

    @Test
    void nodeStartsWithCorruptCache() throws Exception {
        try {
            runShell(0, """
                    cd 'with space/lib'
                    cache=node-$(cat '%s/release' *.jar | cksum | cut -d' ' -f1).aot
                    head -c 100000 /dev/urandom >$cache
                    printf 'io.sagaledger.Missing\\n\\377\\n' >$cache.classes
                    """.formatted(System.getProperty("java.home")));

            assertThat(runNode("")).contains("[aot]").doesNotContain("Starting without an ahead-of-time cache");
        } finally {
            runShell(0, DELETE_CACHE);
        }
    }

    @Test
    void nodeDialsAPeersNewAddressSoonerThanTheJvmsCacheWouldExpire() throws Exception {
        try (var oldPeer = new ServerSocket(0, 50, InetAddress.ofLiteral("127.0.0.2"));
                var newPeer = new ServerSocket(oldPeer.getLocalPort(), 50, InetAddress.ofLiteral("127.0.0.3"))) {
            // The peer port of s2n1 is the fourth port.
            runCommand(
                    "init --directory renamed --nodes-per-site 1 --shards 5 --no-tls --hosts 127.0.0.4,peer.test,127.0.0.4,127.0.0.4,127.0.0.4 --base-port "
                            + (oldPeer.getLocalPort() - 3));
            Files.writeString(
                    directory.resolve("renamed/sagaledger.yaml"),
                    "witness_directory: " + directory.resolve("witnesses") + "\n",
                    StandardOpenOption.APPEND);
            Path hostsFile = Files.writeString(directory.resolve("hosts"), "127.0.0.2 peer.test\n");
            ProcessBuilder builder = new ProcessBuilder(
                            directory + "/sagaledger",
                            "node",
                            "--config=" + directory.resolve("renamed/sagaledger.yaml"),
                            "--id=s1n1")
                    .redirectErrorStream(true)
                    .redirectOutput(directory.resolve("node.log").toFile());
            builder.environment().put("SAGALEDGER_JAVA_OPTIONS", "-Xms64m -Xmx512m -Djdk.net.hosts.file=" + hostsFile);
            Process node = builder.start();
            try {
                oldPeer.setSoTimeout(120_000);
                oldPeer.accept().close();
                Files.writeString(hostsFile, "127.0.0.3 peer.test\n");

                newPeer.setSoTimeout(20_000);
                assertThatNoException().isThrownBy(() -> newPeer.accept().close());
            } finally {
                node.destroyForcibly().waitFor();
            }
        }
    }

    /** The training takes more than a minute. */
    @Test
    @EnabledIfEnvironmentVariable(named = "CI", matches = "true")
    void nodeUsesTrainedCacheUntilJarChanges() throws Exception {
        try {
            runCommand("train");
            // With this mode the JVM exits if it rejects the cache.
            assertThat(runNode("-XX:AOTMode=on -Xlog:aot+codecache+init=info"))
                    .doesNotContain("Starting without an ahead-of-time cache")
                    // Cached machine code can have instructions that the node's processor lacks.
                    .doesNotContain("AOT code entries");
            assertThat(runNode("-XX:AOTMode=on -Xmx40g")).doesNotContain("Starting without an ahead-of-time cache");

            runShell(0, """
                    cache=$(ls 'with space'/lib/node-*.aot)
                    chmod u+w "$cache"
                    dd if=/dev/zero of="$cache" bs=4096 seek=100 count=4000 conv=notrunc
                    """);
            assertThat(runNode("")).contains("Checksum verification failed");
            runShell(0, "cp 'with space'/lib/picocli-*.jar 'with space/lib/added.jar'");
            assertThat(runNode("")).contains("Starting without an ahead-of-time cache");
        } finally {
            runShell(0, DELETE_CACHE + " 'with space/lib/added.jar'");
        }
    }

    /** Runs a node until it answers, and returns its log. */
    private static String runNode(String javaOptions, String... nodeOptions) throws Exception {
        try (LocalCluster cluster = LocalCluster.createTemporary(new ClusterOptions(1, 5, NetworkProfile.NONE))) {
            Path logFile = directory.resolve("node.log");
            ProcessBuilder builder = new ProcessBuilder(
                            directory + "/sagaledger", "node", "--config=" + cluster.getConfigFile(), "--id=s1n1")
                    .redirectErrorStream(true)
                    .redirectOutput(logFile.toFile());
            builder.command().addAll(List.of(nodeOptions));
            builder.environment().put("SAGALEDGER_JAVA_OPTIONS", "-Xms64m -Xmx512m " + javaOptions);
            Process node = builder.start();
            try {
                URL healthUrl =
                        cluster.getNodes().getFirst().url().resolve("/healthz").toURL();
                await().atMost(Duration.ofMinutes(2))
                        .ignoreExceptionsInstanceOf(IOException.class)
                        .untilAsserted(() -> healthUrl.openStream().close());
                NodeClassPaths.assertHasOnlyNodeModules(node.toHandle());
                assertThat(logFile).content().contains("Starting sagaledger " + BuildVersion.getVersion());
                return Files.readString(logFile);
            } finally {
                node.destroyForcibly().waitFor();
            }
        }
    }

    @Test
    void bothEntryPointsReportTheBuildVersionAndUsageErrors() throws Exception {
        String expectedOutput = "sagaledger " + BuildVersion.getVersion() + "\n";
        assertThat(runCommand("--version")).isEqualTo(expectedOutput);
        assertThat(runCommand("node --version")).isEqualTo(expectedOutput);
        assertThat(runShell(2, "./sagaledger node --id s1n1")).contains("Missing required option: '--config=FILE'");
    }

    @Test
    void runsTheDemo() throws Exception {
        assertThat(runCommand("demo"))
                .contains("Killed site s2", "PASS  money is conserved")
                .doesNotContain("FAIL");
    }

    @Test
    void devClusterKeepsDataThroughFaultsAndRestart() throws Exception {
        runShell(EXIT_CODE_AFTER_SIGKILL, """
                setsid --wait sh -c './sagaledger dev up --directory cluster --base-port 0 \
                --nodes-per-site 1 --shards 5 --network none && kill -KILL 0'
                """);
        LocalCluster cluster = LocalCluster.open(directory.resolve("cluster"));
        assertThat(cluster.findProcesses(SITES))
                .as("nodes after the kill of the caller's process group")
                .hasSize(5);
        NodeClassPaths.assertHasOnlyNodeModules(cluster.findProcesses(SITES).getFirst());
        assertThat(runCommand("account create 1 --currency EUR --opening-balance 70 --json"))
                .startsWith("{")
                .endsWith("}\n");

        runShell(2, "./sagaledger dev fault --directory cluster wipe s2");
        runShell(2, "./sagaledger dev fault --directory cluster kill s9");
        injectFaults("kill s2", "wipe s2n1");
        assertThat(cluster.findProcesses(SITES)).hasSize(4);
        assertThat(cluster.getNodes().get(1).dataDirectory()).isEmptyDirectory();
        injectFaults("partition s3");
        runCommand("account deposit 1 --amount 7 --key deposit --retry-timeout-s 120");
        injectFaults("heal", "pause s4", "resume s4", "restart s2");
        cluster.waitUntilReady(SITES);

        runCommand("dev down --directory cluster");
        assertThat(cluster.findProcesses(SITES)).isEmpty();
        runCommand("dev up --directory cluster");
        assertThat(runCommand("account get 1 --retry-timeout-s 120")).containsPattern("EUR +open +77 ");
        // No native library can be unpacked there, as in a directory that is mounted noexec.
        runShell(
                0,
                "SAGALEDGER_JAVA_OPTIONS=-Djava.io.tmpdir=/proc ./sagaledger export --output transfers.parquet --retry-timeout-s 120");
        assertThat(directory.resolve("transfers.parquet")).isNotEmptyFile();
        runCommand("dev down --directory cluster");
    }

    private static void injectFaults(String... faults) throws Exception {
        for (String fault : faults) {
            runCommand("dev fault --directory cluster " + fault);
        }
    }

    private static String runCommand(String arguments) throws Exception {
        return runShell(0, "./sagaledger " + arguments);
    }

    private static String runShell(int expectedExitCode, String script) throws Exception {
        return Distribution.runShell(directory, expectedExitCode, script);
    }
}
