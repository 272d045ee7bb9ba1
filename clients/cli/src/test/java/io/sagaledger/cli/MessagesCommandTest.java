package io.sagaledger.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.sagaledger.client.ApiJson;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code messages} against a server that delivers one notice, and refuses the token once that is acknowledged. */
@Timeout(60)
class MessagesCommandTest {
    private final CountDownLatch acknowledged = new CountDownLatch(1);
    private HttpServer server;
    private String[] arguments;

    @BeforeEach
    void startServer(@TempDir Path directory) throws IOException {
        String notice = ApiJson.format(Map.of(
                "sequence",
                1,
                "type",
                "credited",
                "transfer_id",
                "a",
                "epoch",
                1,
                "document",
                "<Ustrd>x\ncredited\u009b\u2028</Ustrd>"));
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.createContext("/", exchange -> {
            try (exchange) {
                String path = exchange.getRequestURI().getPath();
                exchange.sendResponseHeaders(200, 0);
                var body = new PrintStream(exchange.getResponseBody(), true, UTF_8);
                body.println("{\"stream\":\"1\"}");
                if (path.equals("/v1/messages")) {
                    body.println(notice);
                    acknowledged.await();
                    body.println("{\"error\":{\"status\":401,\"code\":\"unauthorized\",\"detail\":\"revoked\"}}");
                } else if (path.endsWith("/acknowledgements")) {
                    acknowledged.countDown();
                }
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        });
        server.start();
        Files.writeString(
                directory.resolve("cluster.json"),
                ApiJson.format(Map.of(
                        "operator_token",
                        "token",
                        "nodes",
                        List.of(Map.of(
                                "id",
                                "s1n1",
                                "site",
                                "s1",
                                "url",
                                "http://127.0.0.1:" + server.getAddress().getPort())))));
        arguments = new String[] {"messages", "--cluster=" + directory};
    }

    @AfterEach
    void stopServer() {
        acknowledged.countDown();
        server.stop(0);
    }

    @Test
    void printsADocumentAsOneLineAndReportsItsEffectAfterARefusal() {
        assertThat(CommandOutput.captureOutput(4, arguments)).isEqualTo("<Ustrd>x&#10;credited&#155;&#8232;</Ustrd>\n");
    }

    @Test
    void exitsWith4IfItsOutputIsClosed() {
        var closedOutput = new PrintStream(OutputStream.nullOutputStream(), true, UTF_8);
        closedOutput.close();
        PrintStream originalOutput = System.out;
        System.setOut(closedOutput);
        try {
            assertThat(Main.executeCommand(arguments)).isEqualTo(4);
        } finally {
            System.setOut(originalOutput);
        }
    }
}
