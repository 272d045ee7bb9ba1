package io.sagaledger.devcluster;

import java.io.IOException;
import java.util.List;

/** Adds and replaces the nodes of a local cluster through the operator's commands. */
public record LocalMembership(LocalCluster cluster) {
    private static final int PORTS_PER_NODE = 2;

    /** Registers and starts nodes without shards, and waits until they are ready. */
    public void addNodes(List<String> nodeIds) throws IOException, InterruptedException {
        for (String nodeId : nodeIds) {
            registerNode("add-node", nodeId, findFreeApiPort());
        }
        cluster.getFaults().restartNodes(nodeIds);
        cluster.waitUntilReady(nodeIds);
    }

    /** Replaces a node's machine: it gets an empty disk, no witness, new ports and a new certificate. */
    public void replaceNode(String nodeId) throws IOException, InterruptedException {
        if (cluster.getNodes().stream().noneMatch(node -> node.id().equals(nodeId))) {
            throw new IllegalArgumentException("node=%s is not in the cluster".formatted(nodeId));
        }
        int apiPort = findFreeApiPort();
        List<String> targets = List.of(nodeId);
        cluster.getFaults().killNodes(targets);
        cluster.getFaults().wipeNodes(targets);
        cluster.getFaults().deleteWitnesses(targets);
        registerNode("replace-node", nodeId, apiPort);
        cluster.getFaults().restartNodes(targets);
        cluster.waitUntilReady(targets);
    }

    private int findFreeApiPort() throws IOException {
        int apiPort = PORTS_PER_NODE
                + cluster.readClusterFile().getAllNodes().stream()
                        .mapToInt(node -> node.url().getPort())
                        .max()
                        .orElseThrow();
        PortRanges.checkFree(apiPort);
        return apiPort;
    }

    private void registerNode(String command, String nodeId, int apiPort) throws IOException, InterruptedException {
        cluster.runCommand(List.of(
                "cluster",
                command,
                nodeId,
                "--cluster=" + cluster.getDirectory(),
                "--host=127.0.0.1",
                "--api-port=" + apiPort));
    }
}
