package io.sagaledger.server.placement;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.placement.ClusterMap;
import io.sagaledger.server.config.NodeAddress;
import io.sagaledger.server.config.NodeConfig;
import io.sagaledger.transport.PeerTransport;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** The current cluster map, and the peer addresses that follow from it and the configuration file. Any thread may read it. */
public final class Membership {
    private final int localNode;
    private final Map<Integer, NodeAddress> configuredAddresses;
    private final PeerTransport transport;
    private volatile ClusterMap map;

    public Membership(NodeConfig config, PeerTransport transport) {
        localNode = config.self().node();
        configuredAddresses = config.nodes().stream().collect(Collectors.toMap(NodeAddress::node, address -> address));
        this.transport = transport;
        map = ClusterMap.createInitial(
                config.cluster().createInitialTopology(), config.cluster().initialNodesPerSite());
    }

    public ClusterMap getMap() {
        return map;
    }

    /** Returns whether this node belongs to the cluster and is not drained. */
    public boolean isInService() {
        return map.nodes().contains(localNode) && !map.drainedNodes().contains(localNode);
    }

    /** Makes the transport dial exactly the nodes of {@code changed}. */
    public void applyMap(ClusterMap changed) {
        map.nodes().stream().filter(node -> !changed.nodes().contains(node)).forEach(transport::removePeer);
        listAddresses(changed).stream()
                .filter(peer -> peer.node() != localNode)
                .forEach(peer -> transport.setPeerAddress(peer.node(), peer.getPeerAddress()));
        map = changed;
    }

    /** Makes the transport also dial {@code node}, at its address in {@code olderMap} or the configuration, until this process ends. */
    void addNonMember(int node, ClusterMap olderMap) {
        if (olderMap.addresses().containsKey(node) || configuredAddresses.containsKey(node)) {
            transport.setPeerAddress(node, resolveAddress(olderMap, node).getPeerAddress());
        }
    }

    List<NodeAddress> listAddresses(ClusterMap source) {
        return source.nodes().stream()
                .sorted(Comparator.comparingInt(NodeIds::getSite))
                .map(node -> resolveAddress(source, node))
                .toList();
    }

    private NodeAddress resolveAddress(ClusterMap source, int node) {
        ClusterMap.Address address = source.addresses().get(node);
        return address == null
                ? Objects.requireNonNull(configuredAddresses.get(node))
                : new NodeAddress(node, address.host(), address.host(), address.apiPort(), address.peerPort());
    }
}
