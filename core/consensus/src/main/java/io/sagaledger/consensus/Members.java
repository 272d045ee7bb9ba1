package io.sagaledger.consensus;

import static io.sagaledger.consensus.NodeIds.SITE_COUNT;

import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A group's member node at each site, and what is known about the remote ones. */
final class Members {
    private final NodeContext node;
    private final int[] nodeIds;
    private final ConsensusLink[] links = new ConsensusLink[SITE_COUNT];
    private final @Nullable ReplicaSummary[] summaries = new ReplicaSummary[SITE_COUNT];

    /** A bit for each site whose replica has been healthy at some time since this one started. */
    private int everHealthySiteMask;

    Members(NodeContext node, int[] nodeIds) {
        this.node = node;
        this.nodeIds = nodeIds.clone();
        Arrays.setAll(links, site -> node.links.openLink(nodeIds[site]));
    }

    static void checkNodeIds(int[] nodeIds, int localNode) {
        boolean valid = nodeIds.length == SITE_COUNT && nodeIds[NodeIds.getSite(localNode)] == localNode;
        for (int site = 0; valid && site < SITE_COUNT; site++) {
            valid = nodeIds[site] >= 0 && NodeIds.getSite(nodeIds[site]) == site;
        }
        if (!valid) {
            throw new IllegalArgumentException(
                    "members=%s must list one node per site, in site order, including nodeId=%d"
                            .formatted(Arrays.toString(nodeIds), localNode));
        }
    }

    int getNodeId(int site) {
        return nodeIds[site];
    }

    int[] getNodeIds() {
        return nodeIds.clone();
    }

    void replaceNode(int site, int nodeId) {
        nodeIds[site] = nodeId;
        links[site] = node.links.openLink(nodeId);
    }

    ConsensusLink getLink(int site) {
        return links[site];
    }

    /** Returns null for the local site, and for a peer that is unknown, superseded or does not host the group. */
    @Nullable
    ReplicaSummary getSummary(int site) {
        return summaries[site];
    }

    void setSummary(int site, @Nullable ReplicaSummary summary) {
        summaries[site] = summary;
        if (summary != null && summary.health() == Health.HEALTHY) {
            everHealthySiteMask |= 1 << site;
        }
    }

    boolean isConnected(int site) {
        return summaries[site] != null && links[site].isConnected();
    }

    /** Counts the local site too. */
    int countConnectedSites() {
        int count = 1;
        for (int site = 0; site < SITE_COUNT; site++) {
            if (isConnected(site)) {
                count++;
            }
        }
        return count;
    }

    /** Returns a bit for each connected peer site whose health satisfies {@code predicate}. */
    int getSiteMask(Predicate<Health> predicate) {
        int mask = 0;
        for (int site = 0; site < SITE_COUNT; site++) {
            ReplicaSummary summary = summaries[site];
            if (summary != null && links[site].isConnected() && predicate.test(summary.health())) {
                mask |= 1 << site;
            }
        }
        return mask;
    }

    /** Returns a bit for each peer site that is slow and was never seen healthy, as while it replays its log after all sites restarted. */
    int getReplayingSiteMask() {
        return getSiteMask(peer -> peer == Health.SLOW) & ~everHealthySiteMask;
    }

    /** Returns a bit for each peer site whose node is degraded, which a worse health of its replica hides. */
    int getDegradedSiteMask() {
        int mask = 0;
        for (int site = 0; site < SITE_COUNT; site++) {
            if (summaries[site] != null && links[site].getMonitor().isPeerDegraded()) {
                mask |= 1 << site;
            }
        }
        return mask;
    }

    /** Returns whether this replica and the peers that serve are no majority, so that commits wait for the one at {@code site}. */
    boolean lacksMajorityWithout(int site) {
        return !Quorums.isQuorum((getSiteMask(Health::canServe) | (1 << node.site)) & ~(1 << site));
    }

    /** Returns whether the peer at {@code site} is a responsive voter connected to {@code minSiteCount} sites. */
    boolean canLead(int site, int minSiteCount) {
        ReplicaSummary summary = summaries[site];
        return summary != null
                && summary.health().canLead()
                && summary.connectedSiteCount() >= minSiteCount
                && !node.time.hasElapsed(links[site].getReceiveNanos(), Timeouts.SUSPICION_NANOS);
    }

    /** Like {@link #canLead}, and the peer accepts a transfer. */
    boolean isEligible(int site, int minSiteCount) {
        ReplicaSummary summary = summaries[site];
        return summary != null
                && summary.health() == Health.HEALTHY
                && canLead(site, minSiteCount)
                && !node.isDrained(nodeIds[site]);
    }
}
