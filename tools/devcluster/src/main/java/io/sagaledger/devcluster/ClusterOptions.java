package io.sagaledger.devcluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The shape of a local cluster.
 *
 * @param basePort the first of the cluster's consecutive ports, or 0 to choose a free range
 */
public record ClusterOptions(int nodesPerSite, int shardCount, NetworkProfile network, int basePort, boolean tls) {
    private static final String FILE_NAME = "dev.json";
    private static final int MAX_NODES_PER_SITE = 16;
    private static final int PORT_RANGE_SIZE = 200;

    public ClusterOptions {
        if (nodesPerSite < 1 || nodesPerSite > MAX_NODES_PER_SITE) {
            throw new IllegalArgumentException(
                    "nodesPerSite=%d must be from 1 to %d".formatted(nodesPerSite, MAX_NODES_PER_SITE));
        }
    }

    /** Uses a free port range and no TLS. */
    public ClusterOptions(int nodesPerSite, int shardCount, NetworkProfile network) {
        this(nodesPerSite, shardCount, network, 0, false);
    }

    /** Precedes the nodes' ports, so that nodes can be added after them. */
    int getProxyPort() {
        return basePort - 1;
    }

    static boolean existsIn(Path directory) {
        return Files.exists(directory.resolve(FILE_NAME));
    }

    static ClusterOptions readFrom(Path directory) throws IOException {
        if (!existsIn(directory)) {
            throw new IOException("directory=%s has no local cluster; create one with 'dev up'".formatted(directory));
        }
        return ClusterFile.MAPPER.readValue(directory.resolve(FILE_NAME).toFile(), ClusterOptions.class);
    }

    void writeTo(Path directory) throws IOException {
        ClusterFile.MAPPER.writeValue(directory.resolve(FILE_NAME).toFile(), this);
    }

    /** Chooses a range below the ephemeral ports if {@code basePort} is 0. */
    ClusterOptions assignPorts() throws IOException {
        return basePort != 0 ? this : withBasePort(PortRanges.reserveRange(PORT_RANGE_SIZE) + 1);
    }

    ClusterOptions withBasePort(int port) {
        return new ClusterOptions(nodesPerSite, shardCount, network, port, tls);
    }
}
