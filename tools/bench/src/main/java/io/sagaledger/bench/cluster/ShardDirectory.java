package io.sagaledger.bench.cluster;

import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The node of each site that hosts an account's shard, as "Routing by shard" in docs/api.md defines it. Every node serves every
 * account, so a shard that moves later only costs its requests a hop.
 *
 * @param replicasBySite the nodes by site index and shard
 */
public record ShardDirectory(List<List<Node>> replicasBySite) {
    public static ShardDirectory readDirectory(ClusterAccess cluster, OperatorApi admin)
            throws IOException, InterruptedException {
        var replicasBySite = new ArrayList<List<Node>>();
        for (List<Node> siteNodes : cluster.getSites()) {
            replicasBySite.add(readReplicas(siteNodes, admin));
        }
        return new ShardDirectory(replicasBySite);
    }

    public Node getReplica(int siteIndex, long accountId) {
        List<Node> replicas = replicasBySite.get(siteIndex);
        long hash = Hashing.komihash5_0().hashLongToLong(accountId);
        return replicas.get((int) Math.unsignedMultiplyHigh(hash, replicas.size()));
    }

    private static List<Node> readReplicas(List<Node> siteNodes, OperatorApi admin)
            throws IOException, InterruptedException {
        for (Node siteNode : siteNodes) {
            ClusterStatus status = admin.getStatus(siteNode, OperatorApi.SETUP_TIMEOUT);
            List<ClusterStatus.Shard> shards = status == null ? List.of() : status.shards();
            List<Node> replicas = IntStream.range(0, shards.size())
                    .filter(shard -> shards.get(shard).id() == shard)
                    .mapToObj(shard -> shards.get(shard).replica())
                    .flatMap(nodeId ->
                            siteNodes.stream().filter(node -> node.id().equals(nodeId)))
                    .toList();
            if (!replicas.isEmpty() && replicas.size() == shards.size()) {
                return replicas;
            }
        }
        throw new IOException("--route-by-shard needs every shard of site=%s on a running node of the cluster file"
                .formatted(siteNodes.getFirst().site()));
    }
}
