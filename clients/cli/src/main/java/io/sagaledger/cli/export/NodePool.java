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
import org.jspecify.annotations.Nullable;

/**
 * Spreads reads over the nodes, because each node gives an export only a part of one thread. A session uses the client that is expected to
 * answer first. Each client prefers another node, and fails over to all others. Thread-safe.
 */
final class NodePool implements AutoCloseable {
    /** A client does not back off after its last attempt, which is its only one under a short retry timeout. */
    private static final Duration OVERLOAD_DELAY = Duration.ofMillis(250);

    private static final double INITIAL_MEAN_NANOS = 50_000_000;
    private static final long SELECTION_INTERVAL_NANOS = 1_000_000_000;

    /** A node that fails at once would otherwise count as the quickest. */
    private static final long ARCHIVE_FAILURE_PENALTY_NANOS = 60_000_000_000L;

    /** A session moves only to a client that is this many times quicker, because it loses its node's read-ahead of the archive. */
    private static final int MIN_SPEEDUP = 2;

    private static final class Member {
        final SagaledgerClient client;
        int sessionCount;
        double meanNanos = INITIAL_MEAN_NANOS;

        Member(SagaledgerClient client) {
            this.client = client;
        }

        double estimateNanos() {
            return (sessionCount + 1) * meanNanos;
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

    /** Consecutive reads, which stay at one node if they can. Used by one thread. */
    final class Session implements AutoCloseable {
        private Member member = acquireMember(members, null);
        private long selectionNanos = System.nanoTime();

        /** Blocks until {@code read} has a result, or has failed for the retry timeout. An overload only delays it. */
        <T> T executeRead(Function<SagaledgerClient, CompletableFuture<T>> read)
                throws IOException, InterruptedException {
            List<Member> candidates = new ArrayList<>(members);
            if (System.nanoTime() - selectionNanos >= SELECTION_INTERVAL_NANOS) {
                selectMember(candidates);
            }
            while (true) {
                long startNanos = System.nanoTime();
                try {
                    return read.apply(member.client).get();
                } catch (ExecutionException exception) {
                    handleFailure(exception, candidates);
                } finally {
                    recordDuration(member, System.nanoTime() - startNanos);
                }
                selectMember(candidates);
            }
        }

        /** Throws unless the read should be repeated at one of the remaining {@code candidates}. */
        private void handleFailure(ExecutionException exception, List<Member> candidates)
                throws IOException, InterruptedException {
            String code = exception.getCause() instanceof SagaledgerException refusal ? refusal.getCode() : "";
            if (code.equals("overloaded")) {
                Thread.sleep(OVERLOAD_DELAY);
            } else if (code.equals("archive_unavailable") && candidates.size() > 1) {
                candidates.remove(member);
                recordDuration(member, ARCHIVE_FAILURE_PENALTY_NANOS);
            } else {
                throw new IOException(
                        Objects.requireNonNull(exception.getCause()).getMessage(), exception);
            }
        }

        private void selectMember(List<Member> candidates) {
            releaseMember(member);
            member = acquireMember(candidates, candidates.contains(member) ? member : null);
            selectionNanos = System.nanoTime();
        }

        @Override
        public void close() {
            releaseMember(member);
        }
    }

    Session openSession() {
        return new Session();
    }

    /** Like {@link Session#executeRead}, for a single read. */
    <T> T executeRead(Function<SagaledgerClient, CompletableFuture<T>> read) throws IOException, InterruptedException {
        try (Session session = openSession()) {
            return session.executeRead(read);
        }
    }

    private synchronized Member acquireMember(List<Member> candidates, @Nullable Member preferred) {
        Member best = Collections.min(candidates, Comparator.comparingDouble(Member::estimateNanos));
        Member selected =
                preferred != null && preferred.estimateNanos() < MIN_SPEEDUP * best.estimateNanos() ? preferred : best;
        selected.sessionCount++;
        // The decay lets a node that was slow once be tried again.
        members.forEach(member -> member.meanNanos *= 0.99);
        return selected;
    }

    private synchronized void releaseMember(Member member) {
        member.sessionCount--;
    }

    private synchronized void recordDuration(Member member, long durationNanos) {
        member.meanNanos += (durationNanos - member.meanNanos) / 4;
    }

    @Override
    public void close() {
        members.forEach(member -> member.client.close());
    }
}
