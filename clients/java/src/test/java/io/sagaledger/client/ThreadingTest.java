package io.sagaledger.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ThreadingTest {
    /** The node answers a transfer with this key only after {@code answer} opens. */
    private static final NewTransfer DELAYED = new NewTransfer("delayed", 1, 2, 500);

    private static final NewTransfer IMMEDIATE = new NewTransfer("immediate", 1, 2, 500);

    private final CountDownLatch answer = new CountDownLatch(1);
    private MockNode node;

    @BeforeEach
    void startNode() throws IOException {
        node = new MockNode(request -> {
            if (request.body().path("key").asText().equals(DELAYED.key())) {
                answer.await();
            }
            return MockNode.COMPLETED;
        });
    }

    @AfterEach
    void stopNode() {
        node.close();
    }

    @Test
    void interruptEndsTheWaitForCapacityAndStaysSet() throws Exception {
        try (var client = createClientWithOnePermit()) {
            var first = client.createTransfer(DELAYED);

            Thread.currentThread().interrupt();
            var second = client.createTransfer(IMMEDIATE);

            assertThat(Thread.interrupted()).isTrue();
            var failure = (SagaledgerException) catchThrowable(second::join).getCause();
            assertThat(failure).hasCauseInstanceOf(InterruptedException.class);
            assertThat(failure.isOutcomeUnknown()).isFalse();
            answer.countDown();
            first.join();
            assertThat(node.getKeys()).containsExactly(DELAYED.key());
        }
    }

    @Test
    void timeoutFreesCapacityBeforeCallbacksRun() {
        try (var client = createClientWithOnePermit()) {
            var result = client.createTransfer(DELAYED)
                    .orTimeout(200, TimeUnit.MILLISECONDS)
                    .exceptionallyCompose(failure -> client.createTransfer(IMMEDIATE));
            assertThat(result.join().state()).isEqualTo(Transfer.State.COMPLETED);
        }
    }

    @Test
    void continuationRunsOnAVirtualThreadAndMayBlockOnTheClient() {
        try (var client = createClientWithOnePermit()) {
            CompletableFuture<Boolean> ranOnVirtualThread = client.createTransfer(DELAYED)
                    .thenApply(transfer -> {
                        client.createTransfer(IMMEDIATE).join();
                        return Thread.currentThread().isVirtual();
                    });
            answer.countDown();
            assertThat(ranOnVirtualThread.join()).isTrue();
        }
    }

    @Test
    void closeFailsUnfinishedOperationsBeforeItReturns() throws Exception {
        var client = node.createClient();
        var result = client.createTransfer(DELAYED);
        var callbackArgument = result.handle((transfer, failure) -> failure);
        node.getRequests().take();

        client.close();

        assertThat(result).isCompletedExceptionally();
        assertThat(callbackArgument.join()).isInstanceOf(CompletionException.class);
        assertThat(((SagaledgerException) callbackArgument.join().getCause()).isOutcomeUnknown())
                .isTrue();
        client.close();
        assertThatThrownBy(client.createTransfer(IMMEDIATE)::join).hasCauseInstanceOf(IllegalStateException.class);
        assertThat(node.getRequests()).isEmpty();
    }

    @Test
    void startsOnlyDaemonThreads() {
        Set<Thread> earlierThreads = Thread.getAllStackTraces().keySet();
        try (var client = node.createClient()) {
            client.createTransfer(IMMEDIATE).join();
            assertThat(Thread.getAllStackTraces().keySet())
                    .filteredOn(thread -> !earlierThreads.contains(thread)
                            && !thread.getName().startsWith(MockNode.THREAD_NAME))
                    .isNotEmpty()
                    .allMatch(Thread::isDaemon);
        }
    }

    @Test
    void retriesAnOperationThatWaitedLongerThanTheRetryTimeoutForItsFirstAttempt() throws Exception {
        Duration retryTimeout = Duration.ofSeconds(2);
        var requestCount = new AtomicInteger();
        try (var slowNode = new MockNode(request -> {
                    int requestNumber = requestCount.incrementAndGet();
                    if (requestNumber == 1) {
                        Thread.sleep(retryTimeout.plusMillis(100));
                    }
                    return requestNumber == 2
                            ? new MockNode.Response(429, "{\"code\":\"overloaded\"}")
                            : MockNode.COMPLETED;
                });
                var queueingClient = new SagaledgerClient(new ClientConfig(List.of(slowNode.getUrl()), "token")
                        .withRetryTimeout(retryTimeout)
                        .withMaxOutstanding(1))) {
            var first = queueingClient.getAccount(1);
            var queued = queueingClient.getAccount(2);

            assertThat(CompletableFuture.allOf(first, queued)).succeedsWithin(Duration.ofSeconds(30));
            assertThat(requestCount).hasValue(3);
        }
    }

    @Test
    void acceptsAnUnlimitedRetryTimeout() {
        var config =
                new ClientConfig(List.of(node.getUrl()), "token").withRetryTimeout(ChronoUnit.FOREVER.getDuration());
        try (var client = new SagaledgerClient(config)) {
            assertThat(client.createTransfer(IMMEDIATE).join().state()).isEqualTo(Transfer.State.COMPLETED);
        }
    }

    private SagaledgerClient createClientWithOnePermit() {
        return new SagaledgerClient(new ClientConfig(List.of(node.getUrl()), "token", Duration.ofMinutes(1), 1, null));
    }
}
