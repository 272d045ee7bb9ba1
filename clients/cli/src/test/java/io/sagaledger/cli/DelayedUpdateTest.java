package io.sagaledger.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.sagaledger.devcluster.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A proxy holds an unfreeze that its client has abandoned, and forwards it after the client's freeze at another site. */
@Timeout(180)
class DelayedUpdateTest {
    @Test
    @ExpectedToFail(value = "K3", withExceptions = MultipleFailuresError.class)
    void keepsAFreezeAfterADelayedUnfreeze() throws Exception {
        String status = readStatusAfterDelayedUnfreeze(881_000, false);

        assertAll(() -> assertThat(status).isEqualTo("frozen"));
    }

    @Test
    void keepsAFreezeAfterADelayedUnfreezeWithIfMatch() throws Exception {
        assertThat(readStatusAfterDelayedUnfreeze(881_001, true)).isEqualTo("frozen");
    }

    @ParameterizedTest
    @ValueSource(strings = {"PUT /v1/fees/NZD", "POST /v1/batch", "DELETE /v1/cluster/drains/s5"})
    void refusesIfMatchOnAWriteThatCannotEvaluateIt(String route) throws Exception {
        LocalCluster cluster = SharedCluster.getReadyCluster();
        String body = route.startsWith("PUT") ? ApiCaller.toJson("{'fixed':0,'basis_points':0}") : "";
        String request =
                "%s HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\nIf-Match: 1\r\nContent-Length: %d\r\n\r\n%s"
                        .formatted(route, cluster.readClusterFile().getOperatorToken(), body.length(), body);

        assertThat(forwardRequest(
                        request.getBytes(StandardCharsets.UTF_8),
                        cluster.getNodes().getFirst().url()))
                .isEqualTo(400);
    }

    private static String readStatusAfterDelayedUnfreeze(long account, boolean sendsIfMatch) throws Exception {
        LocalCluster cluster = SharedCluster.getReadyCluster();
        String token = cluster.readClusterFile().getOperatorToken();
        var operator = new ApiCaller(List.of(cluster.getNodes().getLast().url()), token);
        String path = "/v1/accounts/" + account;
        long version = operator.getResult("POST /v1/accounts", null, "{'id':%d,'currency':'NZD'}".formatted(account))
                .required("version")
                .asLong();
        String body = ApiCaller.toJson("{'status':'open'}");
        byte[] unfreeze = captureAbandonedRequest(
                "PATCH %s HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\n%sContent-Length: %d\r\n\r\n%s"
                        .formatted(
                                path,
                                token,
                                sendsIfMatch ? "If-Match: \"" + version + "\"\r\n" : "",
                                body.length(),
                                body));

        operator.getResult("PATCH " + path, null, "{'status':'frozen'}");
        // Updates within 400 ms of each other count as concurrent.
        Thread.sleep(1_000);
        assertThat(forwardRequest(unfreeze, cluster.getNodes().getFirst().url()))
                .isIn(200, 412);

        return operator.readJson(path).get("status").asText();
    }

    /** Returns what a proxy has received from a client that sends {@code request} and closes its connection. */
    private static byte[] captureAbandonedRequest(String request) throws IOException {
        try (var proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            try (var client = new Socket(proxy.getInetAddress(), proxy.getLocalPort())) {
                client.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
            }
            try (Socket connection = proxy.accept()) {
                return connection.getInputStream().readAllBytes();
            }
        }
    }

    /** Returns the first status that is not retryable, because an overloaded test host can cause a takeover at any time. */
    private static int forwardRequest(byte[] request, URI nodeUrl) throws IOException, InterruptedException {
        while (true) {
            try (var socket = new Socket(nodeUrl.getHost(), nodeUrl.getPort())) {
                socket.getOutputStream().write(request);
                socket.getInputStream().skipNBytes("HTTP/1.1 ".length());
                int status =
                        Integer.parseInt(new String(socket.getInputStream().readNBytes(3), StandardCharsets.UTF_8));
                if (!ApiCaller.RETRYABLE_STATUSES.contains(status)) {
                    return status;
                }
            }
            Thread.sleep(50);
        }
    }
}
