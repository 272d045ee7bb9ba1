package io.sagaledger.approval;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HttpVerdictSenderTest {
    private final List<HttpServer> servers = new ArrayList<>();
    private final Semaphore acceptedVerdicts = new Semaphore(0);
    private final AtomicInteger refusalCount = new AtomicInteger();

    @AfterEach
    void stopServers() {
        servers.forEach(server -> server.stop(0));
    }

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

            new HttpVerdictSender(List.of(url), "token").sendVerdict(createVerdict(60_000));

            assertThat(remainingRequests.await(20, TimeUnit.SECONDS)).isTrue();
        } finally {
            server.stop(0);
        }
    }

    @Test
    void repeatsVerdictThroughMoreThanTenFailures() throws Exception {
        URI url = startNode(() -> refusalCount.get() < 10 ? 503 : 200);

        new HttpVerdictSender(List.of(url), "token").sendVerdict(createVerdict(60_000));

        assertThat(acceptedVerdicts.tryAcquire(30, TimeUnit.SECONDS)).isTrue();
    }

    @Test
    void stopsRepeatingVerdictAfterItsDeadline() throws Exception {
        URI url = startNode(() -> refusalCount.get() == 0 ? 503 : 200);

        new HttpVerdictSender(List.of(url), "token").sendVerdict(createVerdict(-60_000));

        assertThat(acceptedVerdicts.tryAcquire(1, TimeUnit.SECONDS)).isFalse();
    }

    @Test
    void sendsTheNextVerdictPastTheFailedNode() throws Exception {
        var sender = new HttpVerdictSender(List.of(startNode(() -> 503), startNode(() -> 200)), "token");
        sender.sendVerdict(createVerdict(60_000));
        assertThat(acceptedVerdicts.tryAcquire(30, TimeUnit.SECONDS)).isTrue();
        refusalCount.set(0);

        sender.sendVerdict(createVerdict(60_000));

        assertThat(acceptedVerdicts.tryAcquire(30, TimeUnit.SECONDS)).isTrue();
        assertThat(refusalCount).hasValue(0);
    }

    private URI startNode(IntSupplier statuses) throws IOException {
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    try (exchange) {
                        int status = statuses.getAsInt();
                        if (status == 200) {
                            acceptedVerdicts.release();
                        } else {
                            refusalCount.incrementAndGet();
                        }
                        exchange.sendResponseHeaders(status, -1);
                    }
                });
        servers.add(server);
        server.start();
        return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    }

    private static LateVerdict createVerdict(long remainingMillis) {
        return new LateVerdict(
                "a", ApprovalRequest.Type.APPROVE, 1, Decision.APPROVED, System.currentTimeMillis() + remainingMillis);
    }
}
