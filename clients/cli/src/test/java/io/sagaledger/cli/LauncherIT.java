package io.sagaledger.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.sagaledger.transport.CertificateAuthority;
import io.sagaledger.transport.Certificates;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the distribution's client commands against a mock node, with the locales and files that scripts give them. */
@Timeout(300)
class LauncherIT {
    private static final String TRANSFER =
            "./sagaledger transfer create --url $URL --payer 1 --payee 2 --amount 5 --json";

    @TempDir
    private static Path directory;

    private final List<String> batchBodies = new CopyOnWriteArrayList<>();
    private volatile String readinessBody = "{\"status\":\"ok\"}\n";
    private HttpServer node;

    @BeforeAll
    static void unpackArchive() throws Exception {
        Distribution.unpackArchive(directory);
    }

    @BeforeEach
    void startNode() throws IOException {
        startNode(HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0));
    }

    private void startNode(HttpServer server) {
        node = server;
        node.createContext("/v1/batch", exchange -> {
            batchBodies.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
            sendBody(exchange, """
                    {"index":0,"status":200,"body":{"state":"completed","reference":"März"}}
                    """);
        });
        node.createContext("/v1/fees", exchange -> sendBody(exchange, "{\"fees\":[]}"));
        node.createContext("/healthz", exchange -> sendBody(exchange, "{\"status\":\"ok\"}\n"));
        node.createContext("/readyz", exchange -> sendBody(exchange, readinessBody));
        node.start();
    }

    @AfterEach
    void stopNode() {
        node.stop(0);
    }

    @Test
    void keepsNonAsciiKeyAndOutputWithoutUtf8Locale() throws Exception {
        String output = runShell(0, "LC_ALL=POSIX " + TRANSFER + " --key \"$(printf 'm\\303\\274ller')\"");

        assertThat(batchBodies).isNotEmpty().allMatch(body -> body.contains("\"key\":\"müller\""));
        assertThat(output).contains("März");
    }

    @Test
    void refusesArgumentThatIsNotUtf8() throws Exception {
        assertThat(runShell(2, TRANSFER + " --key \"$(printf 'm\\374ller')\"")).contains("UTF-8");
        assertThat(batchBodies).isEmpty();
    }

    @Test
    void reportsUnknownOutcomeIfOutputCannotBeWritten() throws Exception {
        assertThat(runShell(4, TRANSFER + " --key k >/dev/full")).contains("standard output");
    }

    @Test
    void formatsNumbersInEveryLocaleWithAsciiDigits() throws Exception {
        assertThat(
                        runShell(
                                2,
                                "SAGALEDGER_JAVA_OPTIONS='-Duser.language=ar -Duser.country=EG' ./sagaledger export --threads 99 --output x"))
                .contains("--threads=99 must be from 1 to 32");
    }

    /** A node recognizes a full volume by such a text. */
    @Test
    void getsTheErrorsOfTheSystemInEnglish() throws Exception {
        assertThat(runShell(2, "LANGUAGE=de_DE:de ./sagaledger node --config /dev/null/file --id s1n1"))
                .contains("Not a directory");
    }

    @Test
    void treatsAnEmptyVariableAsUnset() throws Exception {
        assertThat(runShell(2, "SAGALEDGER_LOG_FORMAT= ./sagaledger node --config absent.yaml --id s1n1"))
                .contains("cannot read absent.yaml");
        runShell(0, "SAGALEDGER_CLUSTER= " + TRANSFER + " --key k");
        assertThat(runShell(1, "AWS_ENDPOINT_URL= ./sagaledger archive status --archive s3://ledger"))
                .contains("set AWS_ENDPOINT_URL");
    }

    @Test
    void refusesAnEmptyTokenInsteadOfUsingTheOperators() throws Exception {
        assertThat(runShell(2, "SAGALEDGER_TOKEN= " + TRANSFER + " --key k")).contains("SAGALEDGER_TOKEN is empty");
        assertThat(batchBodies).isEmpty();
    }

    @Test
    void refusesToReplaceTheFileBehindStandardOutput() throws Exception {
        Path file = Files.writeString(directory.resolve("all.csv"), "earlier rows");

        assertThat(runShell(2, "./sagaledger export --url $URL --format csv --output /dev/stdout >>all.csv"))
                .contains("output=/dev/stdout must name a regular file");
        assertThat(file).hasContent("earlier rows");
    }

    @Test
    void readSucceedsIfClassArchiveCannotBeWritten() throws Exception {
        // The limit is below the archive's size, as the free space of a full volume would be.
        String script =
                "rm -f 'with space'/lib/*.jsa; trap '' XFSZ; ulimit -f 2000; ./sagaledger fee list --url $URL --json";

        assertThat(runShell(0, script)).isEqualToIgnoringWhitespace("[]");
    }

    @Test
    void readSucceedsWithDamagedClassArchive() throws Exception {
        runShell(0, """
                ./sagaledger fee list --url $URL
                archive=$(ls 'with space'/lib/*.jsa)
                chmod u+w "$archive"
                dd if=/dev/zero of="$archive" bs=4096 seek=100 count=1000 conv=notrunc
                """);

        assertThat(runShell(0, "./sagaledger fee list --url $URL --json")).isEqualToIgnoringWhitespace("[]");
    }

    @Test
    void connectsToTheSecondAddressOfAHostName() throws Exception {
        // The node listens only on the second address.
        Files.writeString(directory.resolve("hosts"), "127.0.0.2 node.test\n127.0.0.1 node.test\n");

        runShell(
                0,
                "URL=http://node.test:${URL##*:}; SAGALEDGER_JAVA_OPTIONS=-Djdk.net.hosts.file=hosts " + TRANSFER
                        + " --key k");

        assertThat(batchBodies).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void operatorCommandConnectsToTheSecondAddressOfAHostName(boolean nodeIsReady) throws Exception {
        Files.writeString(directory.resolve("hosts"), "127.0.0.2 node.test\n127.0.0.1 node.test\n");
        if (!nodeIsReady) {
            readinessBody = "{\"code\":\"no_quorum\"}";
        }
        node.createContext("/v1/cluster", exchange -> {
            exchange.sendResponseHeaders(403, -1);
            exchange.close();
        });

        String output = runShell(
                1,
                "SAGALEDGER_JAVA_OPTIONS=-Djdk.net.hosts.file=hosts ./sagaledger cluster drain s1n1 "
                        + "--url http://node.test:${URL##*:} --retry-timeout-s 3");

        assertThat(output).contains("403");
    }

    @Test
    void operatorCommandReadsFromTheSecondAddressIfTheFirstIsSilent() throws Exception {
        Files.writeString(directory.resolve("hosts"), "127.0.0.2 node.test\n127.0.0.1 node.test\n");
        int port = node.getAddress().getPort();
        node.createContext("/v1/cluster", exchange -> sendBody(exchange, """
                {"nodes":[{"id":"s1n1","host":"node.test","api_port":%d,"shards":[]}],"moves":[]}
                """.formatted(port)));
        node.createContext(
                "/v1/cluster/local",
                exchange -> sendBody(exchange, "{\"blocked_shards\":[],\"recovering_shards\":[]}"));

        try (var _ = new ServerSocket(port, 0, InetAddress.ofLiteral("127.0.0.2"))) {
            String output = runShell(
                    0,
                    "SAGALEDGER_JAVA_OPTIONS=-Djdk.net.hosts.file=hosts ./sagaledger cluster force-recovery s1n1 "
                            + "--accept-data-loss --url $URL");

            assertThat(output).contains("s1n1 has no blocked recovery");
        }
    }

    @Test
    void sendsNoTokenToAnotherVirtualHostAtTheSecondAddress() throws Exception {
        Files.writeString(directory.resolve("hosts"), "127.0.0.2 node.test\n127.0.0.1 node.test\n");
        readinessBody = "<html>";

        runShell(
                1,
                "URL=http://node.test:${URL##*:}; SAGALEDGER_JAVA_OPTIONS=-Djdk.net.hosts.file=hosts " + TRANSFER
                        + " --key k --retry-timeout-s 3");

        assertThat(batchBodies).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"node.test, 0", "127.0.0.1, 1"})
    void checksTheCertificateAtTheSecondAddressAgainstTheHostName(String certifiedHost, int expectedExitCode)
            throws Exception {
        Files.writeString(directory.resolve("hosts"), "127.0.0.2 node.test\n127.0.0.1 node.test\n");
        var authority = new CertificateAuthority("test");
        Files.writeString(
                directory.resolve("ca.crt"), authority.getCredentials().certificate());
        stopNode();
        startNode(createHttpsServer(authority.issueCredentials("s1n1", certifiedHost)));

        runShell(
                expectedExitCode,
                "URL=https://node.test:${URL##*:}; SAGALEDGER_JAVA_OPTIONS=-Djdk.net.hosts.file=hosts " + TRANSFER
                        + " --key k --ca-certificate ca.crt --retry-timeout-s " + (expectedExitCode == 0 ? 60 : 10));

        assertThat(batchBodies.isEmpty()).isEqualTo(expectedExitCode != 0);
    }

    private static HttpsServer createHttpsServer(CertificateAuthority.Credentials credentials) throws Exception {
        var keys = KeyStore.getInstance("PKCS12");
        keys.load(null, null);
        keys.setKeyEntry(
                "node",
                Certificates.parsePrivateKey(credentials.privateKey()),
                new char[0],
                Certificates.parseCertificates(credentials.certificate()).toArray(Certificate[]::new));
        var keyManagers = KeyManagerFactory.getInstance("PKIX");
        keyManagers.init(keys, new char[0]);
        var context = SSLContext.getInstance("TLS");
        context.init(keyManagers.getKeyManagers(), null, null);
        var server = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.setHttpsConfigurator(new HttpsConfigurator(context));
        return server;
    }

    private String runShell(int expectedExitCode, String script) throws Exception {
        String variables =
                "unset SAGALEDGER_CLUSTER SAGALEDGER_JAVA_OPTIONS; export SAGALEDGER_TOKEN=token URL=http://127.0.0.1:"
                        + node.getAddress().getPort();
        return Distribution.runShell(directory, expectedExitCode, variables + "\n" + script);
    }

    private static void sendBody(HttpExchange exchange, String body) throws IOException {
        try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(body.getBytes(UTF_8));
        }
    }
}
