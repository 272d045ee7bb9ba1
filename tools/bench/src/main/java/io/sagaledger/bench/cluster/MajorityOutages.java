package io.sagaledger.bench.cluster;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** The wall-clock intervals of the load in which no node reported that it reaches a majority of sites. Thread-safe. */
public final class MajorityOutages {
    /** Every site is polled at least once per second, and a poll can wait for one more. */
    static final long MAX_REPORT_GAP_MILLIS = 3_000;

    private record Outage(long startMillis, long endMillis) {}

    private final List<Outage> outages = new CopyOnWriteArrayList<>();
    private long lastReportMillis;

    /** Starts a period of polling. Outside such periods the majority counts as up. */
    public synchronized void startPolling(long nowMillis) {
        lastReportMillis = nowMillis;
    }

    /** Records that a majority is up, or that the polling ends. */
    public synchronized void recordMajority(long nowMillis) {
        if (nowMillis - lastReportMillis > MAX_REPORT_GAP_MILLIS) {
            outages.add(new Outage(lastReportMillis, nowMillis));
        }
        lastReportMillis = Math.max(lastReportMillis, nowMillis);
    }

    /** Returns the longest part of the interval in which a majority was continuously up. */
    public long findLongestUptimeMillis(long startMillis, long endMillis) {
        long longestMillis = 0;
        long upSinceMillis = startMillis;
        for (Outage outage : outages) {
            longestMillis = Math.max(longestMillis, Math.min(outage.startMillis(), endMillis) - upSinceMillis);
            upSinceMillis = Math.max(upSinceMillis, outage.endMillis());
        }
        return Math.max(longestMillis, endMillis - upSinceMillis);
    }

    public long getTotalMillis() {
        return outages.stream()
                .mapToLong(outage -> outage.endMillis() - outage.startMillis())
                .sum();
    }
}
