package io.sagaledger.bench.library;

import io.sagaledger.client.EventPage;
import io.sagaledger.client.NewTransfer;
import io.sagaledger.client.SagaledgerClient;
import io.sagaledger.client.Transfer;
import java.io.PrintWriter;
import java.util.Locale;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/** Sends transfers on an open-loop schedule from one thread. A latency starts at the scheduled time, so it includes any blocking. */
final class ClientLoad {
    private static final long NANOS_PER_SECOND = TimeUnit.SECONDS.toNanos(1);
    private static final long MIN_SLEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final int EVENTS_PER_PAGE = 50_000;

    private final SagaledgerClient client;
    private final ClientAccounts accounts;
    private final PrintWriter output;

    private final Recorder recentLatenciesMicros = new Recorder(2);
    private final Semaphore results = new Semaphore(0);
    private final LongAdder failureCount = new LongAdder();
    private final LongAdder wrongResultCount = new LongAdder();

    /** Sums over keys that are equal if the events are exactly the transfers. */
    private long sentKeyHashSum;

    private long eventKeyHashSum;

    ClientLoad(SagaledgerClient client, ClientAccounts accounts, PrintWriter output) {
        this.client = client;
        this.accounts = accounts;
        this.output = output;
    }

    /** The rate rises during the first two thirds of the warm-up. Returns when every transfer has a result. */
    void runTransfers(int ratePerSecond, int warmupSeconds, int durationSeconds) throws InterruptedException {
        long startNanos = System.nanoTime() + warmupSeconds * NANOS_PER_SECOND;
        int transferCount = 0;
        // Both phases run the same code, because a branch that changed at the start would deoptimize the measured path.
        var warmupLatenciesMicros = new Recorder(3);
        var latenciesMicros = new Recorder(3);
        for (int second = 0; second < warmupSeconds; second++) {
            int count = (int) Math.min(ratePerSecond, 1.5 * ratePerSecond * (second + 1) / warmupSeconds);
            sendSecond(startNanos + (second - warmupSeconds) * NANOS_PER_SECOND, count, warmupLatenciesMicros);
            printLatencies("Warm-up", recentLatenciesMicros);
            transferCount += count;
        }
        long startCpuNanos = getCpuNanos();
        for (int second = 0; second < durationSeconds; second++) {
            sendSecond(startNanos + second * NANOS_PER_SECOND, ratePerSecond, latenciesMicros);
            printLatencies("Measured", recentLatenciesMicros);
            transferCount = Math.addExact(transferCount, ratePerSecond);
        }
        long measuredCount = (long) ratePerSecond * durationSeconds;
        printRate("Transfers", measuredCount, startNanos, startCpuNanos);
        results.acquire(transferCount);
        printLatencies("Total", latenciesMicros);
    }

    /** Reads all events after {@code startCursor}. */
    void replayEvents(String startCursor) {
        long startNanos = System.nanoTime();
        long startCpuNanos = getCpuNanos();
        long eventCount = 0;
        EventPage page = client.listEvents(startCursor, EVENTS_PER_PAGE).join();
        while (!page.transfers().isEmpty()) {
            eventCount += page.transfers().size();
            page.transfers()
                    .forEach(transfer ->
                            eventKeyHashSum += String.valueOf(transfer.key()).hashCode());
            page = client.listEvents(page.cursor(), EVENTS_PER_PAGE).join();
        }
        printRate("Events", eventCount, startNanos, startCpuNanos);
    }

    /** Prints the counts of wrong answers, and returns whether all are 0. */
    boolean checkResults() {
        long wrongBalanceCount = accounts.countWrongBalances(client);
        boolean eventsMatch = eventKeyHashSum == sentKeyHashSum;
        output.printf(
                Locale.ROOT,
                "%d failed transfers, %d wrong results, %d wrong balances; the events %s the transfers%n",
                failureCount.sum(),
                wrongResultCount.sum(),
                wrongBalanceCount,
                eventsMatch ? "match" : "differ from");
        return eventsMatch && failureCount.sum() + wrongResultCount.sum() + wrongBalanceCount == 0;
    }

    private void sendSecond(long startNanos, int transferCount, Recorder latenciesMicros) {
        for (int index = 0; index < transferCount; index++) {
            long scheduledNanos = startNanos + NANOS_PER_SECOND * (index + 1) / transferCount;
            while (System.nanoTime() < scheduledNanos) {
                LockSupport.parkNanos(MIN_SLEEP_NANOS);
            }
            NewTransfer request = accounts.planTransfer();
            sentKeyHashSum += request.key().hashCode();
            var _ = client.createTransfer(request).whenComplete((result, _) -> {
                long latencyMicros = TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - scheduledNanos);
                recentLatenciesMicros.recordValue(latencyMicros);
                latenciesMicros.recordValue(latencyMicros);
                recordResult(request, result);
            });
        }
    }

    private void recordResult(NewTransfer request, @Nullable Transfer result) {
        if (result == null) {
            failureCount.increment();
        } else if (!accounts.recordResult(request, result)) {
            wrongResultCount.increment();
        }
        results.release();
    }

    private void printLatencies(String name, Recorder recorder) {
        Histogram latencies = recorder.getIntervalHistogram();
        output.printf(
                Locale.ROOT,
                "%s: %,d results, p50 %.0f ms, p99 %.0f ms, max %.0f ms%n",
                name,
                latencies.getTotalCount(),
                latencies.getValueAtPercentile(50) / 1e3,
                latencies.getValueAtPercentile(99) / 1e3,
                latencies.getMaxValue() / 1e3);
    }

    private void printRate(String name, long count, long startNanos, long startCpuNanos) {
        long cpuNanos = getCpuNanos() - startCpuNanos;
        double elapsedNanos = (double) (System.nanoTime() - startNanos);
        output.printf(
                Locale.ROOT,
                "%s: %,d at %,.0f/s; %.1f us of the client's CPU each, %.2f cores%n",
                name,
                count,
                count * 1e9 / elapsedNanos,
                cpuNanos / 1e3 / Math.max(1, count),
                cpuNanos / elapsedNanos);
    }

    private static long getCpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }
}
