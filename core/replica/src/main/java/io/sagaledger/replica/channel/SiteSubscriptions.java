package io.sagaledger.replica.channel;

import io.sagaledger.consensus.NodeIds;

/** The other sites for which a replica does the channel work of a peer that is down, behind or degraded. */
final class SiteSubscriptions {
    /** The least time between two requests for a subscription of one shard. */
    static final long RENEWAL_INTERVAL_NANOS = 500_000_000;

    private static final long DURATION_NANOS = 3_000_000_000L;

    private final long[] endNanosBySite = new long[NodeIds.SITE_COUNT];
    private int siteMask;

    int getSiteMask() {
        return siteMask;
    }

    boolean containsSite(int site) {
        return (siteMask & (1 << site)) != 0;
    }

    /** Starts or renews the subscription of {@code site}. */
    void addSite(int site, long nowNanos) {
        siteMask |= 1 << site;
        endNanosBySite[site] = nowNanos + DURATION_NANOS;
    }

    void removeExpiredSites(long nowNanos) {
        for (int mask = siteMask; mask != 0; mask &= mask - 1) {
            int site = Integer.numberOfTrailingZeros(mask);
            if (nowNanos >= endNanosBySite[site]) {
                siteMask &= ~(1 << site);
            }
        }
    }

    /** Returns the site of {@code siteMask} that is nearest to {@code site} and differs from it, or {@link NodeIds#NONE}. */
    static int findNearestSite(int site, int siteMask) {
        int nearest = NodeIds.NONE;
        for (int mask = siteMask & ~(1 << site); mask != 0; mask &= mask - 1) {
            int candidate = Integer.numberOfTrailingZeros(mask);
            if (nearest == NodeIds.NONE || Math.abs(candidate - site) < Math.abs(nearest - site)) {
                nearest = candidate;
            }
        }
        return nearest;
    }
}
