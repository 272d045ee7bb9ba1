package io.sagaledger.replica;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.replica.machine.Sharding;
import java.util.Arrays;

/**
 * Where the replicas of each shard run.
 *
 * @param initialNodesPerSite the nodes per site at the cluster's creation
 * @param workerCount shard worker threads per node, equal on all nodes
 * @param members the node id by shard and site; never modified
 */
public record Topology(Sharding sharding, int initialNodesPerSite, int workerCount, int[][] members) {
    /** Places consecutive runs of five shards on node k of every site, so each node leads an equal share. */
    public static Topology createUniform(int shardCount, int nodesPerSite, int workerCount) {
        Sharding sharding = new Sharding(shardCount);
        int[][] members = new int[sharding.getGroupCount()][NodeIds.SITE_COUNT];
        for (int shard = 0; shard < members.length; shard++) {
            int indexInSite = (shard / NodeIds.SITE_COUNT) % nodesPerSite;
            Arrays.setAll(members[shard], site -> NodeIds.of(site, indexInSite));
        }
        return new Topology(sharding, nodesPerSite, workerCount, members);
    }

    public Topology withMembers(int[][] newMembers) {
        return new Topology(sharding, initialNodesPerSite, workerCount, newMembers);
    }

    public int getNode(int shard, int site) {
        return members[shard][site];
    }

    /** Assigns the shards of each initial node to its workers in round-robin order. A moved shard keeps its worker index. */
    public int getWorker(int shard) {
        int runIndex = shard / (NodeIds.SITE_COUNT * initialNodesPerSite);
        int indexOnNode = runIndex * NodeIds.SITE_COUNT + shard % NodeIds.SITE_COUNT;
        return indexOnNode % workerCount;
    }
}
