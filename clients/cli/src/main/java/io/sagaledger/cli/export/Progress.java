package io.sagaledger.cli.export;

import java.io.Console;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.concurrent.atomic.LongAdder;

/** Reports an export's progress on standard error: in one line of a terminal, and otherwise in a line every few seconds. Thread-safe. */
final class Progress implements AutoCloseable {
    private static final long TERMINAL_INTERVAL_MILLIS = 250;
    private static final long LOG_INTERVAL_MILLIS = 5_000;

    private final boolean terminal =
            Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent();
    private final long startNanos = System.nanoTime();
    private final LongAdder rowCount = new LongAdder();
    private final DoubleAdder fraction = new DoubleAdder();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

    Progress() {
        long intervalMillis = terminal ? TERMINAL_INTERVAL_MILLIS : LOG_INTERVAL_MILLIS;
        var _ = timer.scheduleWithFixedDelay(
                this::printProgress, intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
    }

    /** {@code pageFraction} is the page's part of the whole export. */
    void recordPage(int pageRowCount, double pageFraction) {
        rowCount.add(pageRowCount);
        fraction.add(pageFraction);
    }

    String formatTotals() {
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        return String.format(
                Locale.ROOT, "%,d rows in %.1f s (%,.0f rows/s)", rowCount.sum(), seconds, rowCount.sum() / seconds);
    }

    private void printProgress() {
        String line = "%3d%%  %s".formatted(Math.round(100 * fraction.sum()), formatTotals());
        System.err.print(terminal ? "\r" + line + "\033[K" : line + System.lineSeparator());
    }

    @Override
    public void close() {
        timer.close();
        if (terminal) {
            System.err.print("\r\033[K");
        }
    }
}
