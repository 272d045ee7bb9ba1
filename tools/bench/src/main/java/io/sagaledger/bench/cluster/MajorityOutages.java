package io.sagaledger.bench.cluster;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The wall-clock intervals of the load in which the cluster had no majority of sites. A gap between two reports of a majority needs
 * evidence, because polls also time out when the generator or a node is merely overloaded. Thread-safe.
 */
public final class MajorityOutages {
    /** Every site is polled at least once per second, and a poll can wait for one more. */
    static final long MAX_REPORT_GAP_MILLIS = 3_000;

    /** One site also reports no majority when it alone is cut off. */
    private static final int MIN_REPORTING_SITE_COUNT = 2;

    private static final int MIN_LOST_SITE_COUNT = 3;

    private record Outage(long startMillis, long endMillis) {}

    private final List<Outage> outages = new CopyOnWriteArrayList<>();
    private final Set<String> reportingSites = new HashSet<>();
    private final Set<String> lostSites = new HashSet<>();
    private long lastReportMillis;

    /** Starts a period of polling. Outside such periods the majority counts as up. */
    public synchronized void startPolling(long nowMillis) {
        lastReportMillis = nowMillis;
    }

    /** Records that a node of {@code site} has answered that it reaches no majority. */
    public synchronized void recordNoMajority(String site) {
        reportingSites.add(site);
        lostSites.add(site);
    }

    /** Records that a node of {@code site} has refused a connection, or was down until now by an injected fault. */
    public synchronized void recordSiteDown(String site) {
        lostSites.add(site);
    }

    /** Records that a majority is up, or that the polling ends. */
    public synchronized void recordMajority(long nowMillis) {
        if (nowMillis - lastReportMillis > MAX_REPORT_GAP_MILLIS
                && (reportingSites.size() >= MIN_REPORTING_SITE_COUNT || lostSites.size() >= MIN_LOST_SITE_COUNT)) {
            outages.add(new Outage(lastReportMillis, nowMillis));
        }
        reportingSites.clear();
        lostSites.clear();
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
