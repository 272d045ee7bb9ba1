package io.sagaledger.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CancellationTest {
    /** Several times the first backoff intervals, so that an unexpected retry would arrive. */
    private static final long OBSERVATION_MILLIS = 1000;

    @Test
    void sendsNothingAfterCancellationOrTimeoutWhileNoNodeIsReachable() throws Exception {
        // A bound socket that does not listen reserves the port and refuses connections.
        var reservation = new Socket();
        reservation.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        var address = (InetSocketAddress) reservation.getLocalSocketAddress();
        var config = new ClientConfig(List.of(URI.create("http://127.0.0.1:" + address.getPort())), "token");
        try (reservation;
                var client = new SagaledgerClient(config)) {
            var direct = createTransfer(client, "direct");
            var source = createTransfer(client, "dependent");
            var dependent = source.thenApply(Transfer::id).exceptionally(failure -> "fallback");
            var timedOut = createTransfer(client, "timeout").orTimeout(50, TimeUnit.MILLISECONDS);
            assertThatThrownBy(timedOut::join).hasCauseInstanceOf(TimeoutException.class);

            assertThat(direct.cancel(true)).isTrue();
            assertThat(dependent.cancel(false)).isTrue();

            reservation.close();
            try (var node = new MockNode(address, request -> MockNode.COMPLETED)) {
                createTransfer(client, "kept").join();
                Thread.sleep(OBSERVATION_MILLIS);
                assertThat(node.getKeys()).containsExactly("kept");
            }
            assertThat(List.of(direct, source, dependent)).allMatch(CompletableFuture::isCancelled);
        }
    }

    @Test
    void cancelReturnsTrueExactlyForTheTransfersThatNoNodeReceives() throws Exception {
        try (var node = new MockNode(request -> MockNode.COMPLETED);
                var client = node.createClient()) {
            List<String> expectedKeys = new ArrayList<>();
            for (int round = 0; round < 100; round++) {
                String prefix = round + "-";
                var results = IntStream.range(0, 40)
                        .mapToObj(index -> createTransfer(client, prefix + index))
                        .toList();
                for (int index = 0; index < results.size(); index++) {
                    // The cancellations span the batch delay and the start of the request.
                    LockSupport.parkNanos(150_000);
                    if (!results.get(index).cancel(true)) {
                        expectedKeys.add(prefix + index);
                    }
                }
                results.stream().filter(result -> !result.isCancelled()).forEach(CompletableFuture::join);
            }
            assertThat(node.getKeys()).containsExactlyInAnyOrderElementsOf(expectedKeys);
        }
    }

    @Test
    void cancelReturnsFalseForASentTransferWhichKeepsItsResult() throws Exception {
        var answer = new CountDownLatch(1);
        try (var node = createDelayedNode(answer, MockNode.COMPLETED);
                var client = node.createClient()) {
            var result = createTransfer(client, "sent");
            var dependent = result.thenApply(Transfer::state);
            node.getRequests().take();

            assertThat(result.cancel(true)).isFalse();
            assertThat(dependent.cancel(true)).isFalse();

            answer.countDown();
            assertThat(dependent.join()).isEqualTo(Transfer.State.COMPLETED);
        }
    }

    @Test
    void lateCancellationEndsTheRetriesWithAnUnknownOutcome() throws Exception {
        try (var node = new MockNode(request -> new MockNode.Response(504, "{}"));
                var client = node.createClient()) {
            var result = createTransfer(client, "unknown");
            node.getRequests().take();

            assertThat(result.cancel(true)).isFalse();

            assertThat(catchThrowable(() -> result.get(30, TimeUnit.SECONDS)).getCause())
                    .isInstanceOfSatisfying(
                            SagaledgerException.class,
                            failure -> assertThat(failure.isOutcomeUnknown()).isTrue());
        }
    }

    @Test
    void cancellingAComposedStagePreventsItsLaterTransfer() throws Exception {
        var answer = new CountDownLatch(1);
        try (var node = createDelayedNode(answer, MockNode.COMPLETED);
                var client = node.createClient()) {
            var read = client.getAccount(1);
            var composed = read.thenCompose(account -> createTransfer(client, "later"));
            node.getRequests().take();

            assertThat(composed.cancel(true)).isTrue();

            answer.countDown();
            createTransfer(client, "kept").join();
            assertThat(read).isCancelled();
            assertThat(node.getKeys()).containsExactly("kept");
        }
    }

    @Test
    void cancellingAComposedStageReachesItsRunningTransfer() throws Exception {
        var answer = new CountDownLatch(1);
        try (var readNode = new MockNode(request -> MockNode.COMPLETED);
                var readClient = readNode.createClient();
                var node = createDelayedNode(answer, MockNode.COMPLETED);
                var client = node.createClient()) {
            var composed = readClient.getAccount(1).thenComposeAsync(account -> createTransfer(client, "inner"));
            node.getRequests().take();

            assertThat(composed.cancel(true)).isFalse();

            answer.countDown();
            assertThat(composed.join().state()).isEqualTo(Transfer.State.COMPLETED);
        }
    }

    @Test
    void cancellationStartsNoFallbackOfTheChainButRunsItsObserver() throws Exception {
        var answer = new CountDownLatch(1);
        try (var node = createDelayedNode(answer, MockNode.COMPLETED);
                var client = node.createClient()) {
            List<String> calls = new ArrayList<>();
            var chain = client.getAccount(1)
                    .whenComplete((account, failure) -> calls.add("observer"))
                    .exceptionally(failure -> {
                        calls.add("exceptionally");
                        return null;
                    })
                    .handle((account, failure) -> calls.add("handle"))
                    .thenApply(added -> added);

            assertThat(chain.cancel(true)).isTrue();

            assertThat(calls).containsExactly("observer");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void concurrentCancellationStartsNoFallback(boolean cancelsSource) throws Exception {
        try (var node = createDelayedNode(new CountDownLatch(1), MockNode.COMPLETED);
                var client = node.createClient()) {
            List<String> calls = new ArrayList<>();
            var source = client.getAccount(1);
            var chain = source.exceptionally(failure -> {
                        calls.add("exceptionally");
                        return null;
                    })
                    .handle((account, failure) -> calls.add("handle"));
            // The first call of cancel is descheduled after its first phase, which has decided its result.
            assertThat(((OperationFuture<?>) chain).getWork().stopAttempts())
                    .isEqualTo(CancellableWork.StopResult.CANCELLED);

            (cancelsSource ? source : chain).cancel(true);

            assertThat(calls).isEmpty();
            assertThat(chain).isCompletedExceptionally();
        }
    }

    private static MockNode createDelayedNode(CountDownLatch answer, MockNode.Response response) throws IOException {
        return new MockNode(request -> {
            answer.await();
            return response;
        });
    }

    private static CompletableFuture<Transfer> createTransfer(SagaledgerClient client, String key) {
        return client.createTransfer(new NewTransfer(key, 1, 2, 500));
    }

    @Test
    void cancelReturnsFalseWhileAComposedStageWaitsForAnotherFuture() throws Exception {
        try (var node = new MockNode(request -> MockNode.COMPLETED);
                var client = node.createClient()) {
            var check = new CompletableFuture<Void>();
            var read = client.getAccount(1);
            read.join();
            var composed = read.thenCompose(account -> check.thenCompose(passed -> createTransfer(client, "nested")));

            assertThat(composed.cancel(true)).isFalse();

            check.complete(null);
            assertThat(composed.join().state()).isEqualTo(Transfer.State.COMPLETED);
        }
    }

    @Test
    void cancelReturnsFalseWhileAContinuationWaitsForItsTransfer() throws Exception {
        var answer = new CountDownLatch(1);
        try (var readNode = new MockNode(request -> MockNode.COMPLETED);
                var readClient = readNode.createClient();
                var node = createDelayedNode(answer, MockNode.COMPLETED);
                var client = node.createClient()) {
            var dependent = readClient
                    .getAccount(1)
                    .thenApplyAsync(
                            account -> createTransfer(client, "blocking").join());
            node.getRequests().take();

            assertThat(dependent.cancel(true)).isFalse();

            answer.countDown();
            assertThat(dependent.join().state()).isEqualTo(Transfer.State.COMPLETED);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"completeOnTimeout", "orTimeout", "applyToEither", "acceptEither", "runAfterEither"})
    void cancelReturnsFalseWhileAFunctionRunsThatTheOperationDidNotStart(String method) throws Exception {
        var answer = new CountDownLatch(1);
        try (var readNode = createDelayedNode(answer, MockNode.COMPLETED);
                var readClient = readNode.createClient();
                var node = createDelayedNode(answer, MockNode.COMPLETED);
                var client = node.createClient()) {
            CompletableFuture<Long> balance = readClient.getAccount(1).thenApply(Account::balance);
            CompletableFuture<Long> cachedBalance = CompletableFuture.completedFuture(1L);
            Runnable payment = () -> createTransfer(client, method).join();
            CompletableFuture<?> chain = switch (method) {
                case "completeOnTimeout" ->
                    balance.completeOnTimeout(1L, 1, TimeUnit.MILLISECONDS).thenRunAsync(payment);
                case "orTimeout" ->
                    balance.orTimeout(1, TimeUnit.MILLISECONDS)
                            .handleAsync((amount, failure) ->
                                    createTransfer(client, method).join());
                case "applyToEither" ->
                    balance.applyToEitherAsync(
                            cachedBalance,
                            amount -> createTransfer(client, method).join());
                case "acceptEither" -> balance.acceptEitherAsync(cachedBalance, amount -> payment.run());
                default -> balance.runAfterEitherAsync(cachedBalance, payment);
            };
            node.getRequests().take();

            assertThat(chain.cancel(true)).isFalse();

            answer.countDown();
            assertThat(chain).succeedsWithin(30, TimeUnit.SECONDS);
        }
    }

    @Test
    void lateCancellationPreventsTheNextOperationOfTheChain() throws Exception {
        var answer = new CountDownLatch(1);
        try (var node = createDelayedNode(answer, MockNode.COMPLETED);
                var client = node.createClient()) {
            var first = createTransfer(client, "first");
            var composed = first.thenCompose(transfer -> createTransfer(client, "second"));
            node.getRequests().take();

            assertThat(composed.cancel(true)).isFalse();

            answer.countDown();
            assertThat(first.join().state()).isEqualTo(Transfer.State.COMPLETED);
            assertThat(catchThrowable(composed::join))
                    .as("failure of the chain")
                    .isNotNull()
                    .cause()
                    .isInstanceOfSatisfying(
                            SagaledgerException.class,
                            failure -> assertThat(failure.isOutcomeUnknown()).isTrue());
            assertThat(node.getKeys()).isEmpty();
        }
    }
}
