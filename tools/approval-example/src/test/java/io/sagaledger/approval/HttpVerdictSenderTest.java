package io.sagaledger.approval;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HttpVerdictSenderTest {
    @ParameterizedTest
    @ValueSource(ints = {408, 424, 429, 500, 502, 503, 504})
    void repeatsVerdictBelowTheBasePathAfterTemporaryFailure(int status) throws Exception {
        var remainingRequests = new CountDownLatch(2);
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/ledger/v1/transfers/a/verdict", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(remainingRequests.getCount() == 2 ? status : 200, -1);
                remainingRequests.countDown();
            }
        });
        server.start();
        try {
            URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/ledger/");

            new HttpVerdictSender(List.of(url), "token")
                    .sendVerdict(new LateVerdict("a", ApprovalRequest.Type.APPROVE, 1, Decision.APPROVED));

            assertThat(remainingRequests.await(20, TimeUnit.SECONDS)).isTrue();
        } finally {
            server.stop(0);
        }
    }
}
