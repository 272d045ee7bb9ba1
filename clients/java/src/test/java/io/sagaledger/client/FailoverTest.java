package io.sagaledger.client;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.sagaledger.client.admin.AdminClient;
import io.sagaledger.client.admin.AdminRequest;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FailoverTest {
    private static final NewTransfer TRANSFER = new NewTransfer("key", 1, 2, 500);
    private static final String NOTE = "x".repeat(2_000);
    private static final MockNode.Response NO_QUORUM = new MockNode.Response(503, "{\"code\":\"no_quorum\"}");

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void leavesANodeThatAnswersNoQuorum(boolean usesBatch) throws Exception {
        var isolatedNode = new AtomicReference<MockNode>();
        // Like a real node, it fails its probes once it has lost the quorum.
        MockNode.Handler refusal = request -> {
            isolatedNode.get().setReady(false);
            return NO_QUORUM;
        };
        try (var isolated = new MockNode(refusal);
                var healthy = new MockNode(request -> MockNode.COMPLETED);
                var client = createClient(isolated.getUrl(), healthy.getUrl())) {
            isolatedNode.set(isolated);

            (usesBatch ? client.createTransfer(TRANSFER) : client.createToken("bank")).join();

            assertThat(healthy.getKeys()).contains(usesBatch ? "key" : "");
            // A probe that succeeded before the first refusal can arrive after it, and allows a second attempt.
            assertThat(isolated.getRequests()).hasSizeLessThanOrEqualTo(2);
        }
    }

    @Test
    void repeatsOnANewConnectionWhenThePooledOnesAreSilent() throws Exception {
        try (var node = new MockNode(request -> MockNode.COMPLETED);
                var firewall = new Firewall(node.getPort());
                var client = createClient(firewall.getUrl())) {
            client.createTransfer(TRANSFER).join();

            firewall.dropOpenConnections();
            assertThat(client.createTransfer(TRANSFER).join().state()).isEqualTo(Transfer.State.COMPLETED);
            firewall.dropOpenConnections();
            assertThat(client.getAudit(false).join()).isNotNull();
            firewall.dropOpenConnections();
            assertThat(client.createToken("bank").join()).isNotNull();
        }
    }

    @Test
    void explainsWhyItAbortsARequestThatItCannotRepeat() throws Exception {
        try (var silentNode = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
                var client = createClient(URI.create("http://127.0.0.1:" + silentNode.getLocalPort()))) {
            assertThatThrownBy(client.createToken("bank")::join)
                    .hasMessageContaining("the node stopped responding")
                    .hasRootCauseInstanceOf(InterruptedException.class);
        }
    }

    @Test
    void movesWaitingOperationsFromANodeThatIsNotReady() throws Exception {
        try (var isolated = createDelayedNode(new CountDownLatch(1), NO_QUORUM);
                var healthy = new MockNode(request -> MockNode.COMPLETED);
                var client = createClient(isolated.getUrl(), healthy.getUrl())) {
            var result = client.createTransfer(TRANSFER);
            isolated.getRequests().take();
            isolated.setReady(false);

            assertThat(result.join().state()).isEqualTo(Transfer.State.COMPLETED);
        }
    }

    @Test
    @Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void leavesAReadyNodeThatHasBecomeSlowAndReturnsWhenItIsFast() throws Exception {
        MockNode.Handler handler = request -> {
            Thread.sleep(300);
            return MockNode.COMPLETED;
        };
        try (var preferred = new MockNode(handler);
                var other = new MockNode(handler);
                var client = createClient(preferred.getUrl(), other.getUrl())) {
            sendTransfersUntilReceivedBy(preferred, client);

            preferred.setProbeDelayMillis(350);
            sendTransfersUntilReceivedBy(other, client);

            preferred.setProbeDelayMillis(0);
            sendTransfersUntilReceivedBy(preferred, client);
        }
    }

    private static void sendTransfersUntilReceivedBy(MockNode node, SagaledgerClient client) {
        node.getRequests().clear();
        while (node.getRequests().size() < 3) {
            client.createTransfer(TRANSFER).join();
        }
    }

    @Test
    void doesNotRepeatASlowOperationWhileKeepAliveLinesArrive() throws Exception {
        var answer = new CountDownLatch(1);
        try (var node = createDelayedNode(answer, MockNode.COMPLETED);
                var client = node.createClient()) {
            var result = client.createTransfer(TRANSFER);
            Thread.sleep(2_000);
            answer.countDown();
            result.join();

            assertThat(node.getKeys()).containsExactly("key");
        }
    }

    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void doesNotMultiplyAPayrollOnASlowUplink() throws Exception {
        int transferCount = 3_000;
        try (var node = new MockNode(request -> MockNode.COMPLETED);
                var firewall = new Firewall(node.getPort());
                var client = createClient(firewall.getUrl())) {
            firewall.limitUplink(1_250_000);

            submitPayroll(client, transferCount).forEach(CompletableFuture::join);

            assertThat(firewall.getUploadedBytes()).isLessThan(3L * transferCount * NOTE.length() / 2);
        }
    }

    @Test
    void keepsUploadingWhileEarlierBatchesAwaitTheirResults() throws Exception {
        var answer = new CountDownLatch(1);
        try (var node = createDelayedNode(answer, MockNode.COMPLETED);
                var firewall = new Firewall(node.getPort());
                var client = createClient(firewall.getUrl())) {
            // A parser returns only after four bytes of the body, which then take 2 s.
            node.setKeepAliveMillis(500);

            submitPayroll(client, 3_000);

            long deadlineNanos = System.nanoTime() + 15_000_000_000L;
            while (firewall.getUploadedBytes() < 3_000L * NOTE.length() && System.nanoTime() < deadlineNanos) {
                Thread.sleep(10);
            }
            assertThat(firewall.getUploadedBytes()).isGreaterThanOrEqualTo(3_000L * NOTE.length());
            answer.countDown();
        }
    }

    @Test
    void sendsAReadAheadOfAQueuedPayroll() throws Exception {
        try (var node = new MockNode(request -> MockNode.COMPLETED);
                var firewall = new Firewall(node.getPort());
                var client = createClient(firewall.getUrl())) {
            firewall.limitUplink(1_250_000);
            List<CompletableFuture<Transfer>> payroll = submitPayroll(client, 5_000);

            client.getAccount(1).join();

            assertThat(payroll.stream().filter(CompletableFuture::isDone).count())
                    .isLessThan(2_500);
        }
    }

    private static List<CompletableFuture<Transfer>> submitPayroll(SagaledgerClient client, int transferCount) {
        return IntStream.range(0, transferCount)
                .mapToObj(index -> client.createTransfer(
                        new NewTransfer("key" + index, 1, 2, 1).withMetadata(Map.of("note", NOTE))))
                .toList();
    }

    @ParameterizedTest
    @CsvSource({"404, false", "504, true"})
    void reportsARefusalAsDefiniteOnlyIfTheSupersededAttemptWasRefusedToo(int firstStatus, boolean expectedUnknown)
            throws Exception {
        var answer = new CountDownLatch(1);
        try (var first = createDelayedNode(answer, new MockNode.Response(firstStatus, "{}"));
                var second = new MockNode(request -> new MockNode.Response(404, "{}"));
                var client = createClient(first.getUrl(), second.getUrl())) {
            var result = client.createTransfer(TRANSFER);
            first.getRequests().take();
            first.setReady(false);
            second.getRequests().take();
            Thread.sleep(200);
            assertThat(result).isNotDone();
            answer.countDown();

            var failure = (SagaledgerException) catchThrowable(result::join).getCause();
            assertThat(failure.isOutcomeUnknown()).isEqualTo(expectedUnknown);
        }
    }

    @Test
    void skipsAllNodesOfAPausedSiteAfterOneTimeout() throws Exception {
        // One timeout for each of these nodes would exceed the limit of this test.
        try (var paused = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
                var healthy = new MockNode(request -> MockNode.COMPLETED)) {
            List<URI> nodes = new ArrayList<>(nCopies(20, URI.create("http://127.0.0.1:" + paused.getLocalPort())));
            nodes.add(healthy.getUrl());
            try (var client = new SagaledgerClient(new ClientConfig(nodes, "token"))) {
                assertThat(client.createTransfer(TRANSFER).join().state()).isEqualTo(Transfer.State.COMPLETED);
            }
        }
    }

    @Test
    void sendsTheFirstRequestOnlyToANodeThatIsReady() throws Exception {
        try (var first = new MockNode(request -> MockNode.COMPLETED);
                var second = new MockNode(request -> MockNode.COMPLETED);
                var client =
                        new SagaledgerClient(new ClientConfig(List.of(first.getUrl(), second.getUrl()), "token"))) {
            first.setReady(false);

            assertThat(client.createTransfer(TRANSFER).join().state()).isEqualTo(Transfer.State.COMPLETED);
            assertThat(first.getRequests()).isEmpty();
        }
    }

    @Test
    void retriesAndProbesAgainAfterAnHttpClientCouldNotBeCreated() throws Exception {
        // An uninitialized context fails the creation of an HttpClient, as a lack of file descriptors does.
        SSLContext context = SSLContext.getInstance("TLS");
        try (var first = createDelayedNode(new CountDownLatch(1), NO_QUORUM);
                var second = new MockNode(request -> MockNode.COMPLETED);
                var client = new SagaledgerClient(
                        new ClientConfig(List.of(first.getUrl(), second.getUrl()), "token").withSslContext(context))) {
            first.setReady(false);
            var result = client.createTransfer(TRANSFER);
            Thread.sleep(500);
            assertThat(result).isNotDone();

            context.init(null, null, null);

            assertThat(result.join().state()).isEqualTo(Transfer.State.COMPLETED);
        }
    }

    @Test
    void adminClientSkipsAPausedNode() throws Exception {
        try (var paused = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
                var healthy = new MockNode(request -> MockNode.COMPLETED);
                var admin = new AdminClient(new ClientConfig(
                        List.of(URI.create("http://127.0.0.1:" + paused.getLocalPort()), healthy.getUrl()), "token"))) {
            var request = new AdminRequest("GET", "/v1/cluster", Duration.ofMinutes(1));

            assertThat(admin.callAnyNode(request, Transfer.class).state()).isEqualTo(Transfer.State.COMPLETED);
        }
    }

    private static MockNode createDelayedNode(CountDownLatch answer, MockNode.Response response) throws Exception {
        return new MockNode(request -> {
            answer.await();
            return response;
        });
    }

    private static SagaledgerClient createClient(URI... nodes) {
        return new SagaledgerClient(new ClientConfig(List.of(nodes), "token"));
    }
}
