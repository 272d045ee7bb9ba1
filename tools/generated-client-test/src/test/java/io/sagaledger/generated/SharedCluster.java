package io.sagaledger.generated;

import io.sagaledger.devcluster.ClusterFile;
import io.sagaledger.devcluster.ClusterOptions;
import io.sagaledger.devcluster.LocalCluster;
import io.sagaledger.devcluster.NetworkProfile;
import java.io.IOException;

/** One cluster of real processes for both test classes, removed when the JVM exits. */
final class SharedCluster {
    private static LocalCluster cluster;

    private SharedCluster() {}

    static synchronized ClusterFile getClusterFile() throws IOException, InterruptedException {
        if (cluster == null) {
            cluster = LocalCluster.startTemporary(new ClusterOptions(1, 2, NetworkProfile.NONE));
        }
        return cluster.readClusterFile();
    }
}
