package io.sagaledger.bench.cluster;

import io.sagaledger.devcluster.ClusterFile;
import io.sagaledger.devcluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Detects the local nodes that exit without an injected fault. Replication hides such an exit from the clients. Thread-safe. */
final class NodeExits {
    private final LocalCluster cluster;
    private final Set<Long> killedPids = new HashSet<>();
    private final Set<String> exitedNodeIds = new TreeSet<>();

    NodeExits(LocalCluster cluster) {
        this.cluster = cluster;
    }

    /** Precedes the injection of {@code fault}, which may restart a node that has exited. */
    synchronized void recordFault(Fault fault) throws IOException {
        if (fault.killsProcesses()) {
            detectExits();
            cluster.resolveTargets(fault.targets()).forEach(node -> killedPids.add(node.pid()));
        }
    }

    /** Copies the log of each exited node to the directory of {@code reportFile}, and returns one message per node. */
    synchronized List<String> saveLogs(Path reportFile) throws IOException {
        detectExits();
        List<String> messages = new ArrayList<>();
        for (String nodeId : exitedNodeIds) {
            Path logFile = reportFile.resolveSibling("%s.%s.log".formatted(reportFile.getFileName(), nodeId));
            cluster.copyLog(nodeId, logFile);
            messages.add("node=%s exited without an injected fault; its log is %s".formatted(nodeId, logFile));
        }
        return messages;
    }

    private void detectExits() throws IOException {
        for (ClusterFile.Node node : cluster.getNodes()) {
            if (!killedPids.contains(node.pid()) && !cluster.isRunning(node)) {
                exitedNodeIds.add(node.id());
            }
        }
    }
}
