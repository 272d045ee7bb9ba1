package io.sagaledger.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The requests whose responses are XML. */
@Timeout(120)
class IsoRequestTest {
    private static final String REPORT = "<Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10\"/>";
    private static final String STATEMENT = "<Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:camt.053.001.08\"/>";
    private static final IsoOptions OPTIONS = new IsoOptions(false, null, null);

    private final Queue<MockNode.Response> proxyResponses = new ConcurrentLinkedQueue<>();
    private volatile boolean truncatesResponses;
    private HttpServer server;
    private Firewall firewall;
    private SagaledgerClient client;

    @TempDir
    Path directory;

    @BeforeEach
    void startServer() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.createContext("/", exchange -> {
            try (exchange) {
                exchange.getRequestBody().readAllBytes();
                String path = exchange.getRequestURI().getPath();
                MockNode.Response response = path.equals("/readyz") || proxyResponses.isEmpty()
                        ? new MockNode.Response(
                                200, path.endsWith("statement") ? STATEMENT + " ".repeat(1_000) : REPORT)
                        : proxyResponses.remove();
                exchange.getResponseHeaders().set("Content-Type", "application/xml");
                exchange.sendResponseHeaders(
                        response.status(), response.body().length() + (truncatesResponses ? 1 : 0));
                exchange.getResponseBody().write(response.body().getBytes(UTF_8));
                exchange.getResponseBody().flush();
            }
        });
        server.start();
        firewall = new Firewall(server.getAddress().getPort());
        client = new SagaledgerClient(new ClientConfig(List.of(firewall.getUrl()), "token"));
    }

    @AfterEach
    void stopServer() throws IOException {
        client.close();
        firewall.close();
        server.stop(0);
    }

    @ParameterizedTest
    @CsvSource({"1, 1000000", "20, 50000"})
    void uploadsEachMessageOnceOnASlowUplink(int messageCount, int messageBytes) {
        firewall.limitUplink(400_000);

        Stream.generate(() -> client.sendIsoMessage(new byte[messageBytes], OPTIONS))
                .limit(messageCount)
                .toList()
                .forEach(CompletableFuture::join);

        assertThat(firewall.getUploadedBytes()).isLessThan(3L * messageCount * messageBytes / 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 502, 503})
    void repeatsARequestThatAProxyAnswersInXml(int status) {
        var fault = new MockNode.Response(status, "<fault/>");
        proxyResponses.add(fault);
        assertThat(client.sendIsoMessage(new byte[1], OPTIONS).join()).isEqualTo(REPORT);

        proxyResponses.add(fault);
        assertThat(client.saveWindowStatement(1, null, directory.resolve("file"))
                        .join())
                .content()
                .startsWith(STATEMENT);
    }

    @Test
    void savesAPrivateStatementBehindALink() throws IOException {
        Path file = Files.writeString(directory.resolve("file"), "previous");
        Path link = Files.createSymbolicLink(directory.resolve("link"), file);

        client.saveWindowStatement(1, null, link).join();

        assertThat(link).isSymbolicLink();
        assertThat(file).content().startsWith(STATEMENT);
        assertThat(Files.getPosixFilePermissions(file)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }

    @Test
    void replacesNeitherADirectoryNorADanglingLink() throws IOException {
        Path subdirectory = Files.createDirectory(directory.resolve("directory"));
        Path link = Files.createSymbolicLink(directory.resolve("link"), directory.resolve("absent"));

        for (Path output : List.of(subdirectory, link)) {
            assertThatThrownBy(client.saveWindowStatement(1, null, output)::join)
                    .hasMessageContaining("regular file");
        }

        assertThat(subdirectory).isDirectory();
        assertThat(link).isSymbolicLink();
    }

    @Test
    void keepsThePreviousFileIfTheStatementIsIncomplete() throws IOException {
        Path file = Files.writeString(directory.resolve("file"), "previous");
        truncatesResponses = true;

        try (var singleAttemptClient = new SagaledgerClient(
                new ClientConfig(List.of(firewall.getUrl()), "token").withRetryTimeout(Duration.ofNanos(1)))) {
            assertThatThrownBy(singleAttemptClient.saveWindowStatement(1, null, file)::join)
                    .hasCauseInstanceOf(SagaledgerException.class);
        }

        assertThat(file).hasContent("previous");
        assertThat(directory.toFile().list()).containsExactly("file");
    }
}
