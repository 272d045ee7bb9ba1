package io.sagaledger.replica.channel;

import io.sagaledger.consensus.NodeIds;
import java.util.Arrays;

/**
 * What a worker has heard of each destination shard, for all of its sources: the owner's site, and which replicas report positions. If the
 * replica in this site does not, the worker subscribes to the positions of another. A stale value delays a message until its first probe.
 */
final class DestinationTable {
    /** A replica that applies a message in time has reported it, and one that answers probes has answered within this time. */
    private static final long REPORT_TIMEOUT_NANOS = 280_000_000;

    private static final int ALL_SITES_MASK = (1 << NodeIds.SITE_COUNT) - 1;

    private final ChannelLinks links;
    private final int localSite;
    private final byte[] ownerSites;
    private final long[] localReportExpiryNanos;
    private final long[] nextSubscriptionNanos;

    /** The sites that were asked for positions since the last report from another site. */
    private final byte[] askedSiteMasks;

    DestinationTable(ChannelLinks links, int localSite, int groupCount) {
        this.links = links;
        this.localSite = localSite;
        ownerSites = new byte[groupCount];
        Arrays.fill(ownerSites, (byte) NodeIds.NONE);
        localReportExpiryNanos = new long[groupCount];
        Arrays.fill(localReportExpiryNanos, Long.MIN_VALUE);
        nextSubscriptionNanos = localReportExpiryNanos.clone();
        askedSiteMasks = new byte[groupCount];
    }

    /** Returns this site while the owner is unknown. */
    int getOwnerSite(int destination) {
        return ownerSites[destination] == NodeIds.NONE ? localSite : ownerSites[destination];
    }

    /** Returns whether {@code ownerSite} replaces another site. */
    boolean updateOwnerSite(int destination, int ownerSite) {
        int previousSite = ownerSites[destination];
        if (ownerSite == NodeIds.NONE || ownerSite == previousSite) {
            return false;
        }
        ownerSites[destination] = (byte) ownerSite;
        return previousSite != NodeIds.NONE;
    }

    /** Records that the serving replica of {@code destination} in {@code site} has reported positions. */
    void recordReport(int destination, int site, long nowNanos) {
        if (site == localSite) {
            localReportExpiryNanos[destination] = nowNanos + REPORT_TIMEOUT_NANOS;
        } else {
            askedSiteMasks[destination] = 0;
            if (needsSubscription(destination, nowNanos)) {
                subscribeToPositions(destination, site, nowNanos);
            }
        }
    }

    /** Asks the nearest site that has not failed to answer, unless the replica in this site reports. */
    void onMessageOverdue(int destination, long nowNanos) {
        if (needsSubscription(destination, nowNanos)) {
            if ((askedSiteMasks[destination] | (1 << localSite)) == ALL_SITES_MASK) {
                askedSiteMasks[destination] = 0;
            }
            int site = SiteSubscriptions.findNearestSite(localSite, ALL_SITES_MASK & ~askedSiteMasks[destination]);
            askedSiteMasks[destination] |= (byte) (1 << site);
            subscribeToPositions(destination, site, nowNanos);
        }
    }

    private boolean needsSubscription(int destination, long nowNanos) {
        return nowNanos >= localReportExpiryNanos[destination] && nowNanos >= nextSubscriptionNanos[destination];
    }

    private void subscribeToPositions(int destination, int site, long nowNanos) {
        nextSubscriptionNanos[destination] = nowNanos + SiteSubscriptions.RENEWAL_INTERVAL_NANOS;
        links.getLinkToSite(site, destination).addControl(RowType.POSITION_SUBSCRIPTION, destination, 0, 0, localSite);
    }
}
