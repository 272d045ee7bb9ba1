package io.sagaledger.bench.client;

import io.sagaledger.bench.cluster.Node;
import io.sagaledger.bench.cluster.NodeHealth;
import io.sagaledger.bench.cluster.ShardDirectory;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Spreads operations evenly over the healthiest nodes. Consecutive operations of one flush share a node, because the
 * cost of a socket write hardly depends on its size.
 */
final class NodeSelector {
    /** Keeps a burst, such as the requests resent after a failure, from going to a single node. */
    private static final int MAX_CONSECUTIVE_OPERATIONS = 512;

    private final List<List<Node>> sites;
    private final NodeHealth health;
    private final Affinity affinity;
    private final int homeSiteIndex;
    private final @Nullable ShardDirectory shards;
    private final int[] nextNodeIndexBySite;
    private final @Nullable Node[] currentNodeBySite;
    private int nextSiteIndex;
    private @Nullable Node currentNode;
    private int consecutiveCount;

    /** The site of {@code affinity} may be {@link Operation#ANY_SITE}. */
    NodeSelector(List<List<Node>> sites, NodeHealth health, Affinity affinity, @Nullable ShardDirectory shards) {
        this.sites = sites;
        this.health = health;
        this.affinity = affinity;
        homeSiteIndex = affinity.siteIndex();
        this.shards = shards;
        nextNodeIndexBySite = new int[sites.size()];
        currentNodeBySite = new Node[sites.size()];
        // Otherwise all workers would send to the same site in the same tick.
        nextSiteIndex = ThreadLocalRandom.current().nextInt(sites.size());
    }

    /** Called after each flush, so that the next operations go to other nodes. */
    void rotateNodes() {
        currentNode = null;
        Arrays.fill(currentNodeBySite, null);
    }

    /** Returns the healthiest node outside {@code excludedSiteIndex}, or inside it if there is no other site. */
    Node selectNode(int excludedSiteIndex) {
        if (currentNode == null
                || currentNode.siteIndex() == excludedSiteIndex
                || ++consecutiveCount == MAX_CONSECUTIVE_OPERATIONS) {
            currentNode = selectNodeInNextSite(excludedSiteIndex);
            consecutiveCount = 0;
        }
        return currentNode;
    }

    Node selectNodeInSite(int siteIndex) {
        Node best = currentNodeBySite[siteIndex];
        if (best == null) {
            best = advanceNode(siteIndex);
            for (int count = 1; count < sites.get(siteIndex).size() && !health.isFast(best); count++) {
                Node candidate = advanceNode(siteIndex);
                best = health.isHealthier(candidate, best) ? candidate : best;
            }
            currentNodeBySite[siteIndex] = best;
        }
        return best;
    }

    /** Returns the node in the site of {@code selected} that hosts the shard of {@code request}, if it is known and fast. */
    Node preferReplica(Node selected, ApiRequest request) {
        if (shards == null || request.getRoutingAccount() == ApiRequest.NO_ACCOUNT) {
            return selected;
        }
        Node replica = shards.getReplica(selected.siteIndex(), request.getRoutingAccount());
        return health.isFast(replica) ? replica : selected;
    }

    private Node selectNodeInNextSite(int excludedSiteIndex) {
        Node preferred = affinity.findReadyNode(health, excludedSiteIndex);
        if (preferred != null) {
            return preferred;
        }
        if (homeSiteIndex != Operation.ANY_SITE
                && homeSiteIndex != excludedSiteIndex
                && health.isReady(selectNodeInSite(homeSiteIndex))) {
            return selectNodeInSite(homeSiteIndex);
        }
        Node best = null;
        for (int count = 0; count < sites.size() && (best == null || !health.isReady(best)); count++) {
            nextSiteIndex = (nextSiteIndex + 1) % sites.size();
            if (nextSiteIndex != excludedSiteIndex) {
                Node candidate = selectNodeInSite(nextSiteIndex);
                best = best == null || health.isHealthier(candidate, best) ? candidate : best;
            }
        }
        return best == null ? selectNodeInSite(excludedSiteIndex) : best;
    }

    private Node advanceNode(int siteIndex) {
        List<Node> nodes = sites.get(siteIndex);
        int nodeIndex = nextNodeIndexBySite[siteIndex];
        nextNodeIndexBySite[siteIndex] = (nodeIndex + 1) % nodes.size();
        return nodes.get(nodeIndex);
    }
}
