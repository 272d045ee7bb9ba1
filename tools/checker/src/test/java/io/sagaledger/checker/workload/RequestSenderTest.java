package io.sagaledger.checker.workload;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.sagaledger.checker.history.Operation;
import io.sagaledger.checker.history.Request;
import io.sagaledger.devcluster.ClusterFile;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RequestSenderTest {
    @Test
    void keepsTheCompleteLinesOfAnInterruptedEventStream(@TempDir Path directory) throws Exception {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/v1/events", exchange -> {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody()
                    .write("{\"cursor\":\"first\"}\n{\"cursor\":\"sec".getBytes(StandardCharsets.UTF_8));
            exchange.getResponseBody().flush();
            // The client discards unread data when the connection fails.
            LockSupport.parkNanos(500_000_000);
            throw new IOException("closes the connection before the last chunk");
        });
        server.start();
        Files.writeString(directory.resolve("cluster.json"), """
                {"operator_token": "token", "nodes": [{"id": "s1n1", "site": "s1", "url": "http://127.0.0.1:%d", "data_directory": "data"}]}
                """.formatted(
                        server.getAddress().getPort()));
        ClusterFile cluster = ClusterFile.readFrom(directory);
        try (HttpApi api = new HttpApi(cluster)) {
            RequestSender.Answer answer = new RequestSender(api)
                    .sendRequest(
                            Request.create(Operation.LIST_EVENTS),
                            cluster.getNodes().getFirst());

            assertThat(answer.body()).startsWith("{\"cursor\":\"first\"}\n{\"error\":");
        } finally {
            server.stop(0);
        }
    }
}
