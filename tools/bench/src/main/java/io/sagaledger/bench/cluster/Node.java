package io.sagaledger.bench.cluster;

import java.net.URI;

/**
 * A node's public address.
 *
 * @param index the node's position in the cluster, from 0
 * @param siteIndex the site's position in the cluster, from 0
 */
public record Node(int index, String id, int siteIndex, String site, URI url) {
    private static final int HTTP_PORT = 80;
    private static final int HTTPS_PORT = 443;

    public int getPort() {
        if (url.getPort() >= 0) {
            return url.getPort();
        }
        return usesTls() ? HTTPS_PORT : HTTP_PORT;
    }

    public boolean usesTls() {
        return "https".equals(url.getScheme());
    }

    public boolean isTargetOf(Fault fault) {
        return fault.targets().contains(id) || fault.targets().contains(site);
    }
}
