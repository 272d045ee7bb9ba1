package io.sagaledger.bench.cluster;

import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.sagaledger.client.TlsTrust;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** What a client needs to reach a cluster: the nodes, the operator token and the trusted certificates. */
public final class ClusterAccess {
    private final List<Node> nodes;
    private final List<List<Node>> sites;
    private final String operatorToken;
    private final TlsTrust trust;
    private final Map<String, SslContext> sslContextsByProtocol = new ConcurrentHashMap<>();

    /** A null {@code caCertificate} selects the JDK's trust store. */
    public ClusterAccess(List<Node> nodes, String operatorToken, @Nullable Path caCertificate) throws IOException {
        this.nodes = List.copyOf(nodes);
        sites = List.copyOf(nodes.stream()
                .collect(Collectors.groupingBy(Node::siteIndex, TreeMap::new, Collectors.toList()))
                .values());
        this.operatorToken = operatorToken;
        trust = TlsTrust.loadAuthorities(caCertificate);
    }

    public List<Node> getNodes() {
        return nodes;
    }

    /** Returns the nodes of each site, by site index. */
    public List<List<Node>> getSites() {
        return sites;
    }

    public String getOperatorToken() {
        return operatorToken;
    }

    public int getSiteIndex(String site) {
        List<String> siteIds =
                sites.stream().map(siteNodes -> siteNodes.getFirst().site()).toList();
        if (!siteIds.contains(site)) {
            throw new IllegalArgumentException("site=%s is not one of %s".formatted(site, siteIds));
        }
        return siteIds.indexOf(site);
    }

    /** Returns a Netty context that negotiates {@code applicationProtocol}, or null if the cluster does not use TLS. */
    public @Nullable SslContext getSslContext(String applicationProtocol) {
        return nodes.getFirst().usesTls()
                ? sslContextsByProtocol.computeIfAbsent(applicationProtocol, this::createSslContext)
                : null;
    }

    private SslContext createSslContext(String applicationProtocol) {
        try {
            return SslContextBuilder.forClient()
                    .trustManager(trust.trustManagers())
                    .endpointIdentificationAlgorithm("HTTPS")
                    .applicationProtocolConfig(new ApplicationProtocolConfig(
                            ApplicationProtocolConfig.Protocol.ALPN,
                            ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                            ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                            applicationProtocol))
                    .build();
        } catch (SSLException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    public SSLContext getJdkSslContext() {
        return trust.sslContext();
    }
}
