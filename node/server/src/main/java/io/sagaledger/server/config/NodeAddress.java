package io.sagaledger.server.config;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.util.NetUtil;
import io.sagaledger.consensus.NodeIds;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;

/**
 * Where a node is reached.
 *
 * @param host the name or IP address that clients and peers dial
 * @param listenHost the local address that the node binds
 */
public record NodeAddress(int node, String host, String listenHost, int apiPort, int peerPort) {
    static final int MAX_PORT = 65_535;
    private static final int MAX_HOST_LENGTH = 253;
    static final String HOST_REGEX = "[A-Za-z0-9.:_-]+";

    /** Returns the address of a node that binds {@code host}, or throws {@link ConfigException}. */
    public static NodeAddress createValidated(int node, String host, int apiPort, int peerPort) {
        if (NodeIds.getIndexInSite(node) >= ClusterIdentity.MAX_NODES_PER_SITE) {
            throw new ConfigException("node=%s exceeds the %d nodes of a site"
                    .formatted(NodeIds.format(node), ClusterIdentity.MAX_NODES_PER_SITE));
        }
        if (!isValidHost(host)) {
            throw new ConfigException("host='%s' is not a host name or an IP address".formatted(host));
        }
        if (Math.min(apiPort, peerPort) < 1 || Math.max(apiPort, peerPort) > MAX_PORT || apiPort == peerPort) {
            throw new ConfigException("api_port=%d and peer_port=%d must differ and be from 1 to %d"
                    .formatted(apiPort, peerPort, MAX_PORT));
        }
        return new NodeAddress(node, host, host, apiPort, peerPort);
    }

    static boolean isValidHost(String host) {
        return host.matches(HOST_REGEX)
                && host.length() <= MAX_HOST_LENGTH
                && (!host.contains(":") || NetUtil.isValidIpV6Address(host));
    }

    /** Throws {@link ConfigException} if another node in {@code addresses} has one of this node's ports on the same host. */
    public void checkUnused(List<NodeAddress> addresses) {
        for (NodeAddress other : addresses) {
            if (other.node != node
                    && other.host.equals(host)
                    && !Collections.disjoint(List.of(apiPort, peerPort), List.of(other.apiPort, other.peerPort))) {
                throw new ConfigException("node=%s already uses api_port=%d or peer_port=%d on host=%s"
                        .formatted(NodeIds.format(other.node), apiPort, peerPort, host));
            }
        }
    }

    /** Takes over the {@code listenHost} of {@code previous}, unless that is an address of another machine. */
    NodeAddress inheritListenHost(NodeAddress previous) {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(previous.listenHost);
        return previous.host.equals(host) || (literal != null && literal.isAnyLocalAddress())
                ? new NodeAddress(node, host, previous.listenHost, apiPort, peerPort)
                : this;
    }

    /** Decides from the text alone, because a name can resolve differently on the node's own host. */
    static boolean isLoopbackHost(String host) {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
        return literal == null ? host.equals("localhost") : literal.isLoopbackAddress();
    }

    public InetSocketAddress getPeerAddress() {
        return InetSocketAddress.createUnresolved(host, peerPort);
    }

    String getApiUrl(boolean tls) {
        return (tls ? "https://" : "http://") + NetUtil.toSocketAddressString(host, apiPort);
    }

    /** Returns the node's line in the configuration file. */
    String formatConfigLine() {
        String listenField = listenHost.equals(host) ? "" : ", listen_host: \"%s\"".formatted(listenHost);
        return "  - {id: %s, host: \"%s\", api_port: %s, peer_port: %s%s}"
                .formatted(NodeIds.format(node), host, apiPort, peerPort, listenField);
    }

    /** Returns the node's entry in cluster.json. */
    ObjectNode createClusterEntry(boolean tls, Path dataDirectory) {
        return JsonNodeFactory.instance
                .objectNode()
                .put("id", NodeIds.format(node))
                .put("site", NodeIds.formatSite(NodeIds.getSite(node)))
                .put("url", getApiUrl(tls))
                .put("data_directory", dataDirectory.toString());
    }

    boolean isLoopback() {
        return isLoopbackHost(host) && isLoopbackHost(listenHost);
    }
}
