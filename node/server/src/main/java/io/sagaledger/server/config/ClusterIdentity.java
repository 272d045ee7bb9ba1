package io.sagaledger.server.config;

import io.sagaledger.model.Tokens;
import io.sagaledger.replica.Topology;

/**
 * The settings that must be equal on all nodes of a cluster.
 *
 * @param initialNodesPerSite the nodes of each site over which the shards were placed when the cluster was created
 * @param initialFeatureLevel the highest level of the release that created the cluster; only finalization raises the level above it
 */
public record ClusterIdentity(
        String id,
        long keyHashSeed,
        int shardCount,
        int initialNodesPerSite,
        int workerCount,
        int initialFeatureLevel) {
    static final int MAX_SHARDS = 4096;
    static final int MAX_NODES_PER_SITE = 200;
    static final int MAX_WORKERS = 64;
    public static final int DEFAULT_WORKERS = 2;

    /** Returns a hash of the settings, which peers compare in their handshake. */
    public String computeFingerprint() {
        return Tokens.hashToken(id + " " + keyHashSeed + " " + shardCount + " " + initialNodesPerSite + " "
                + workerCount + " " + initialFeatureLevel);
    }

    public Topology createInitialTopology() {
        return Topology.createUniform(shardCount, initialNodesPerSite, workerCount);
    }
}
