package io.sagaledger.cli;

import io.sagaledger.client.SagaledgerClient;
import io.sagaledger.devcluster.ClusterOptions;
import io.sagaledger.devcluster.LocalCluster;
import io.sagaledger.devcluster.NetworkProfile;
import java.io.IOException;

/** One cluster of real processes for all test classes, removed when the JVM exits. Each test uses its own accounts and currency. */
final class SharedCluster {
    private static LocalCluster cluster;

    private SharedCluster() {}

    /** Returns the cluster with every node ready, whichever faults an earlier test injected. */
    static synchronized LocalCluster getReadyCluster() throws IOException, InterruptedException {
        if (cluster == null) {
            cluster = LocalCluster.startTemporary(new ClusterOptions(1, 5, NetworkProfile.NONE));
        } else {
            cluster.startNodes();
        }
        return cluster;
    }

    static synchronized SagaledgerClient createClient() throws IOException {
        return new SagaledgerClient(cluster.readClusterFile().createClientConfig());
    }
}
