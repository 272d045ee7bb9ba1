package io.sagaledger.bench.check;

import io.sagaledger.bench.cluster.ClusterAccess;
import io.sagaledger.bench.cluster.Node;
import io.sagaledger.bench.cluster.OperatorApi;
import io.sagaledger.bench.metrics.LatencyKind;
import io.sagaledger.bench.metrics.LatencySummary;
import io.sagaledger.bench.metrics.Metrics;
import io.sagaledger.bench.metrics.ViolationLog;
import io.sagaledger.client.ClientConfig;
import io.sagaledger.client.ExportPage;
import io.sagaledger.client.ExportQuery;
import io.sagaledger.client.Positions;
import io.sagaledger.client.SagaledgerClient;
import io.sagaledger.client.TimeRange;
import io.sagaledger.client.Transfer;
import io.sagaledger.client.Window;
import java.io.IOException;
import java.math.BigInteger;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Closes settlement windows during the load, and afterwards compares their totals with their exports and with the running positions. */
public final class WindowCloser implements AutoCloseable {
    private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(2);

    /** {@code closeMs} includes the read of the window's positions. */
    public record Summary(
            int closedCount, LatencySummary closeMs, int exportedWindowCount, long exportedPaymentCount) {}

    private record PositionKey(@Nullable String participant, String currency) {}

    private record Totals(long sent, long received, long fees, long sentCount, long receivedCount) {
        static Totals fromPosition(Window.Position position) {
            return new Totals(
                    position.sent().longValueExact(),
                    position.received().longValueExact(),
                    position.fees().longValueExact(),
                    position.sentCount(),
                    position.receivedCount());
        }

        Totals add(Totals other) {
            return new Totals(
                    sent + other.sent,
                    received + other.received,
                    fees + other.fees,
                    sentCount + other.sentCount,
                    receivedCount + other.receivedCount);
        }
    }

    /** The totals sent by all participants just before and after the close of {@code window}. */
    private record Boundary(int window, long sentBefore, long sentAfter) {}

    private final SagaledgerClient client;
    private final ViolationLog violationLog;
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    private final Map<Integer, List<Window.Position>> positionsAtClose = new ConcurrentHashMap<>();
    private final Metrics latencies = new Metrics();
    private final Boundary start;

    /** Closes the open window, and from then on another every {@code interval}. */
    public WindowCloser(ClusterAccess cluster, Duration interval, ViolationLog violationLog)
            throws IOException, InterruptedException {
        this.violationLog = violationLog;
        client = new SagaledgerClient(
                new ClientConfig(cluster.getNodes().stream().map(Node::url).toList(), cluster.getOperatorToken())
                        .withRetryTimeout(RETRY_TIMEOUT)
                        .withSslContext(cluster.getJdkSslContext()));
        start = closeBoundary();
        var _ = timer.scheduleAtFixedRate(
                this::closeTimedWindow, interval.toMillis(), interval.toMillis(), TimeUnit.MILLISECONDS);
    }

    private void closeTimedWindow() {
        try {
            int id = readOpenWindow();
            long startNanos = System.nanoTime();
            Window closed = awaitResult(client.closeWindow(id));
            latencies.recordLatencies(LatencyKind.TRANSFER, System.nanoTime() - startNanos, 1);
            positionsAtClose.put(id, getPositions(closed));
        } catch (IOException exception) {
            violationLog.addViolation("a window was not closed: " + exception.getMessage());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private Boundary closeBoundary() throws IOException, InterruptedException {
        long sentBefore = readTotalSent();
        int id = readOpenWindow();
        awaitResult(client.closeWindow(id));
        return new Boundary(id, sentBefore, readTotalSent());
    }

    private int readOpenWindow() throws IOException, InterruptedException {
        return awaitResult(client.listWindows(1, null)).windows().getFirst().id();
    }

    private long readTotalSent() throws IOException, InterruptedException {
        return awaitResult(client.getPositions(null)).positions().stream()
                .map(Positions.Position::sent)
                .mapToLong(BigInteger::longValue)
                .sum();
    }

    /** Closes the last window, checks all, and exports {@code fraction} of them. */
    public Summary checkWindows(double fraction) throws IOException, InterruptedException {
        timer.close();
        Boundary end = closeBoundary();
        long sent = 0;
        int exportedWindowCount = 0;
        long exportedPaymentCount = 0;
        int usedWindowCount = 0;
        // Counts from the end, because the first windows have only the warm-up.
        for (int id = end.window(); id > start.window(); id--) {
            List<Window.Position> positions = getPositions(awaitResult(client.getWindow(id, null)));
            if (!positions.equals(positionsAtClose.getOrDefault(id, positions))) {
                violationLog.addViolation("window=%d has changed since it was closed".formatted(id));
            }
            sent += positions.stream()
                    .mapToLong(position -> position.sent().longValue())
                    .sum();
            // An empty window, such as one after the load, is exported in addition to the sample.
            long paymentCount =
                    positions.stream().mapToLong(Window.Position::sentCount).sum();
            boolean isSampled = Math.ceil(fraction * (usedWindowCount + 1)) > Math.ceil(fraction * usedWindowCount);
            usedWindowCount += paymentCount > 0 ? 1 : 0;
            if (isSampled) {
                checkExport(id, positions);
                exportedWindowCount++;
                exportedPaymentCount += paymentCount;
            }
        }
        // Other generators may be running. Differences are exact even if the totals have overflowed.
        long minSent = end.sentBefore() - start.sentAfter();
        long maxSent = end.sentAfter() - start.sentBefore();
        if (sent < minSent || sent > maxSent) {
            violationLog.addViolation("the windows have sent=%d, expected from %d to %d by the positions"
                    .formatted(sent, minSent, maxSent));
        }
        return new Summary(
                end.window() - start.window(),
                latencies.summarizeLatency(LatencyKind.TRANSFER),
                exportedWindowCount,
                exportedPaymentCount);
    }

    private void checkExport(int window, List<Window.Position> positions) throws IOException, InterruptedException {
        Map<PositionKey, Totals> exported = new ConcurrentHashMap<>();
        int shardCount = awaitResult(
                        client.exportTransfers(new ExportQuery(0, TimeRange.ALL, null, 1, null, window), null))
                .shardCount();
        OperatorApi.callConcurrently(shardCount, shard -> {
            ExportQuery query = new ExportQuery(shard, TimeRange.ALL, null).withWindow(window);
            do {
                ExportPage page = awaitResult(client.exportTransfers(query, null));
                page.transfers().forEach(row -> addPayment(row.transfer(), exported));
                query = query.withCursor(page.nextCursor());
            } while (query.cursor() != null);
            return shard;
        });
        for (Window.Position position : positions) {
            Totals expected = exported.remove(new PositionKey(position.participant(), position.currency()));
            if (!Totals.fromPosition(position).equals(expected)) {
                violationLog.addViolation(
                        "window=%d has %s, but its export has %s".formatted(window, position, expected));
            }
        }
        if (!exported.isEmpty()) {
            violationLog.addViolation("window=%d lacks the exported positions %s".formatted(window, exported.keySet()));
        }
    }

    private static void addPayment(Transfer transfer, Map<PositionKey, Totals> totals) {
        if (transfer.payer() != 0 && transfer.payee() != 0) {
            totals.merge(
                    new PositionKey(transfer.payerParticipant(), transfer.currency()),
                    new Totals(transfer.capturedAmount(), 0, transfer.fee(), 1, 0),
                    Totals::add);
            totals.merge(
                    new PositionKey(transfer.payeeParticipant(), transfer.currency()),
                    new Totals(0, transfer.capturedAmount(), 0, 0, 1),
                    Totals::add);
        }
    }

    private static List<Window.Position> getPositions(Window window) throws IOException {
        if (window.positions() == null) {
            throw new IOException("the closed window=%d has no positions".formatted(window.id()));
        }
        return window.positions();
    }

    private static <T> T awaitResult(CompletableFuture<T> result) throws IOException, InterruptedException {
        try {
            return result.get();
        } catch (ExecutionException exception) {
            throw new IOException(exception.getMessage(), exception);
        }
    }

    @Override
    public void close() {
        timer.shutdownNow();
        client.close();
    }
}
