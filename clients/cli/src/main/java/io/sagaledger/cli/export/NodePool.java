package io.sagaledger.cli.export;

import io.sagaledger.client.ClientConfig;
import io.sagaledger.client.SagaledgerClient;
import io.sagaledger.client.SagaledgerException;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;

/**
 * Spreads reads over the nodes, because each node gives an export only a part of one thread. A read goes to the client that is expected to
 * answer first. Each client prefers another node, and fails over to all others. Thread-safe.
 */
final class NodePool implements AutoCloseable {
    /** A client does not back off after its last attempt, which is its only one under a short retry timeout. */
    private static final Duration OVERLOAD_DELAY = Duration.ofMillis(250);

    private static final class Member {
        final SagaledgerClient client;
        int outstandingCount;
        double meanNanos = 1;

        Member(SagaledgerClient client) {
            this.client = client;
        }
    }

    private final List<Member> members = new ArrayList<>();

    NodePool(ClientConfig config, int maxClientCount) {
        List<URI> nodes = new ArrayList<>(config.nodes());
        for (int index = 0; index < Math.min(maxClientCount, nodes.size()); index++) {
            members.add(new Member(new SagaledgerClient(new ClientConfig(
                    nodes, config.token(), config.retryTimeout(), config.maxOutstanding(), config.sslContext()))));
            Collections.rotate(nodes, -1);
        }
    }

    /** Blocks until {@code read} has a result, or has failed for the retry timeout. An overload only delays it. */
    <T> T executeRead(Function<SagaledgerClient, CompletableFuture<T>> read) throws IOException, InterruptedException {
        while (true) {
            Member member = acquireMember();
            long startNanos = System.nanoTime();
            try {
                return read.apply(member.client).get();
            } catch (ExecutionException exception) {
                if (!(exception.getCause() instanceof SagaledgerException refusal
                        && refusal.getCode().equals("overloaded"))) {
                    throw new IOException(
                            Objects.requireNonNull(exception.getCause()).getMessage(), exception);
                }
            } finally {
                releaseMember(member, System.nanoTime() - startNanos);
            }
            Thread.sleep(OVERLOAD_DELAY);
        }
    }

    private synchronized Member acquireMember() {
        Member best = Collections.min(
                members, Comparator.comparingDouble(member -> (member.outstandingCount + 1) * member.meanNanos));
        best.outstandingCount++;
        // The decay lets a node that was slow once be tried again.
        members.forEach(member -> member.meanNanos *= 0.99);
        return best;
    }

    private synchronized void releaseMember(Member member, long durationNanos) {
        member.outstandingCount--;
        member.meanNanos += (durationNanos - member.meanNanos) / 4;
    }

    @Override
    public void close() {
        members.forEach(member -> member.client.close());
    }
}
