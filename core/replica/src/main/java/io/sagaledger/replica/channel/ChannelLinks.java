package io.sagaledger.replica.channel;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.replica.Topology;
import io.sagaledger.replica.worker.HostContext;
import io.sagaledger.replica.worker.PeerLink;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A worker's {@link ChannelLink} to each other worker. */
final class ChannelLinks {
    private final HostContext context;
    private final Map<PeerLink, ChannelLink> linksByPeer = new HashMap<>();
    private final List<ChannelLink> linksToFlush = new ArrayList<>();

    /** By site and shard, the links that were used under {@code cachedTopology}. */
    private final @Nullable ChannelLink[][] cachedLinks;

    private Topology cachedTopology;
    private @Nullable List<ChannelLink> localLinks;

    ChannelLinks(HostContext context) {
        this.context = context;
        cachedTopology = context.getTopology();
        cachedLinks =
                new ChannelLink[NodeIds.SITE_COUNT][cachedTopology.sharding().getGroupCount()];
    }

    ChannelLink getLink(PeerLink peer) {
        return linksByPeer.computeIfAbsent(peer, key -> new ChannelLink(key, linksToFlush));
    }

    ChannelLink getLinkToNode(int node, int shard) {
        return getLink(context.getLinkToReplica(node, shard));
    }

    ChannelLink getLinkToSite(int site, int shard) {
        dropStaleLinks();
        ChannelLink link = cachedLinks[site][shard];
        if (link == null) {
            link = getLinkToNode(cachedTopology.getNode(shard, site), shard);
            cachedLinks[site][shard] = link;
        }
        return link;
    }

    ChannelLink getLocalLink(int shard) {
        return getLinkToSite(context.getSite(), shard);
    }

    /** Returns the links to the workers of this site that host a replica. */
    List<ChannelLink> listLocalLinks() {
        dropStaleLinks();
        if (localLinks == null) {
            localLinks = IntStream.range(0, cachedTopology.sharding().getGroupCount())
                    .mapToObj(this::getLocalLink)
                    .distinct()
                    .toList();
        }
        return localLinks;
    }

    void flushRows() {
        linksToFlush.forEach(ChannelLink::flushRows);
        linksToFlush.clear();
    }

    @SuppressWarnings("ReferenceEquality")
    private void dropStaleLinks() {
        if (cachedTopology != context.getTopology()) {
            cachedTopology = context.getTopology();
            localLinks = null;
            for (@Nullable ChannelLink[] links : cachedLinks) {
                Arrays.fill(links, null);
            }
        }
    }
}
