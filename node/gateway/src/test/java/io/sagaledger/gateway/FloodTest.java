package io.sagaledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.StandardSocketOptions;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends a gateway more than its heap can hold, and checks that it still serves another participant. */
@Timeout(120)
class FloodTest {
    /** A flood ends when the gateway has read nothing for this long. A slow host can only shorten the flood. */
    private static final long BLOCKED_TIMEOUT_MILLIS = 500;

    @TempDir
    static Path directory;

    private static GatewayProcess gateway;

    private final List<SocketChannel> sockets = new ArrayList<>();

    @BeforeAll
    static void startGateway() throws IOException {
        gateway = new GatewayProcess(directory.resolve("gateway.log"));
    }

    @AfterAll
    static void stopGateway() {
        gateway.close();
    }

    @AfterEach
    void endFlood() throws IOException {
        for (SocketChannel socket : sockets) {
            socket.close();
        }
        gateway.waitUntilIdle();
    }

    @ParameterizedTest
    @EnumSource
    void servesAnotherParticipantDuringAFlood(Flood flood) throws Exception {
        sendFlood(flood);

        gateway.checkHealthy();
        assertThat(countEntryPages(HttpClient.Version.HTTP_1_1, FakeBackend.PAYER_TOKEN, 100))
                .isEqualTo(100);
        gateway.checkHealthy();
    }

    @ParameterizedTest
    @ValueSource(strings = {"HTTP_1_1", "HTTP_2"})
    void completesABatchWhoseResultsExceedTheHeap(HttpClient.Version version) throws Exception {
        assertThat(countEntryPages(version, FakeBackend.PAYER_TOKEN, 2_000)).isEqualTo(2_000);
        gateway.checkHealthy();
    }

    @Test
    void servesTheOtherRequestsOfAParticipantWhoseBatchIsNotRead() throws Exception {
        sendFlood(Flood.HTTP1_UNREAD_PAGES);

        try (HttpClient client = createClient(HttpClient.Version.HTTP_1_1)) {
            HttpRequest request =
                    buildRequest("/v1/accounts/2", FakeBackend.PAYEE_TOKEN).build();
            assertThat(client.send(request, HttpResponse.BodyHandlers.ofString())
                            .body())
                    .contains("balance");
        }
    }

    private long countEntryPages(HttpClient.Version version, String token, int lineCount) throws Exception {
        String lines = "{\"op\":\"list_entries\",\"id\":1,\"limit\":1000}\n".repeat(lineCount);
        try (HttpClient client = createClient(version)) {
            HttpResponse<Void> firstResponse =
                    client.send(buildRequest("/healthz", token).build(), HttpResponse.BodyHandlers.discarding());
            assertThat(firstResponse.version()).isEqualTo(version);
            HttpRequest request = buildRequest("/v1/batch", token)
                    .POST(HttpRequest.BodyPublishers.ofString(lines))
                    .build();
            try (Stream<String> results =
                    client.send(request, HttpResponse.BodyHandlers.ofLines()).body()) {
                return results.filter(line -> line.contains("\"sequence\":999,"))
                        .count();
            }
        }
    }

    private static HttpClient createClient(HttpClient.Version version) {
        return HttpClient.newBuilder()
                .proxy(HttpClient.Builder.NO_PROXY)
                .version(version)
                .build();
    }

    private HttpRequest.Builder buildRequest(String path, String token) {
        return HttpRequest.newBuilder(
                        URI.create("http://127.0.0.1:" + gateway.getAddress().getPort() + path))
                .header("Authorization", "Bearer " + token);
    }

    private void sendFlood(Flood flood) throws IOException {
        ByteBuffer content = flood.createContent();
        try (Selector selector = Selector.open()) {
            for (int index = 0; index < flood.connectionCount; index++) {
                SocketChannel socket = SocketChannel.open().setOption(StandardSocketOptions.SO_RCVBUF, 4_096);
                sockets.add(socket);
                socket.connect(gateway.getAddress());
                socket.configureBlocking(false).register(selector, SelectionKey.OP_WRITE, content.duplicate());
            }
            while (selector.select(FloodTest::writeContent, BLOCKED_TIMEOUT_MILLIS) > 0) {
                gateway.checkHealthy();
            }
        }
    }

    private static void writeContent(SelectionKey key) {
        ByteBuffer content = (ByteBuffer) key.attachment();
        try {
            ((SocketChannel) key.channel()).write(content);
            if (!content.hasRemaining()) {
                key.cancel();
            }
        } catch (IOException _) {
            // The gateway may close a connection that floods it.
            key.cancel();
        }
    }
}
