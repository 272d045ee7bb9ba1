package io.sagaledger.server.placement;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sagaledger.consensus.ConsensusNode;
import io.sagaledger.consensus.GroupMetrics;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.gateway.BuildVersion;
import io.sagaledger.placement.ClusterMap;
import io.sagaledger.placement.recovery.RecoveryIdentity;
import io.sagaledger.placement.recovery.RecoveryPlan;
import io.sagaledger.server.config.NodeAddress;
import io.sagaledger.server.tls.TlsReloader;
import io.sagaledger.server.tls.TlsStatus;
import io.sagaledger.server.upgrade.UpgradeFinalizer;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The JSON results of the cluster routes. */
final class ClusterJson {
    private ClusterJson() {}

    static ObjectNode formatMap(ClusterMap map, List<NodeAddress> addresses) {
        ObjectNode root = JsonNodeFactory.instance
                .objectNode()
                .put("version", map.version())
                .put("control_shard", map.topology().sharding().getControlShard());
        ArrayNode nodes = root.putArray("nodes");
        for (NodeAddress address : addresses) {
            ObjectNode node = nodes.addObject()
                    .put("id", NodeIds.format(address.node()))
                    .put("host", address.host())
                    .put("api_port", address.apiPort())
                    .put("peer_port", address.peerPort())
                    .put("drained", map.drainedNodes().contains(address.node()));
            map.listShards(address.node()).forEach(node.putArray("shards")::add);
        }
        return root.setAll(formatMoves(map, map.moves().values()));
    }

    static ObjectNode formatMoves(ClusterMap map, Collection<ClusterMap.Move> moves) {
        ObjectNode root = JsonNodeFactory.instance.objectNode();
        ArrayNode list = root.putArray("moves");
        for (ClusterMap.Move move : moves) {
            list.addObject()
                    .put("shard", move.shard())
                    .put("source", NodeIds.format(move.source()))
                    .put("destination", NodeIds.format(move.destination()))
                    .put("switched", map.isSwitched(move));
        }
        return root;
    }

    static ObjectNode formatFinalization(UpgradeFinalizer.Result result) {
        ObjectNode root = JsonNodeFactory.instance.objectNode().put("feature_level", result.featureLevel());
        result.pendingShards().forEach(root.putArray("pending_shards")::add);
        return root;
    }

    static ObjectNode formatLocalState(
            int node, ClusterMap map, RecoveryIdentity recovery, ConsensusNode consensus, @Nullable TlsReloader tls) {
        ObjectNode root = JsonNodeFactory.instance
                .objectNode()
                .put("id", NodeIds.format(node))
                .put("version", map.version())
                .put("build_version", BuildVersion.getVersion());
        ArrayNode ownedShards = root.putArray("owned_shards");
        ArrayNode recoveringShards = root.putArray("recovering_shards");
        ArrayNode unhealthyShards = root.putArray("unhealthy_shards");
        Set<Integer> unreachablePeers = new TreeSet<>();
        for (GroupMetrics group : consensus.getMetrics()) {
            if (!group.status().health().canServe()) {
                unhealthyShards.add(group.group());
            }
            IntStream.range(0, NodeIds.SITE_COUNT)
                    .filter(site -> (group.status().connectedSiteMask() & (1 << site)) == 0)
                    .forEach(site -> unreachablePeers.add(map.topology().getNode(group.group(), site)));
            if (group.status().leaderNode() == node) {
                ownedShards.add(group.group());
            }
            if (group.status().recovering()) {
                recoveringShards.add(group.group());
            }
        }
        root.put("health", consensus.getHealth().getLabel());
        unreachablePeers.stream().map(NodeIds::format).forEach(root.putArray("unreachable_peers")::add);
        consensus.listBlockedRecoveries().forEach(root.putArray("blocked_shards")::add);
        if (recovery.id() != 0) {
            root.putObject("recovery")
                    .put("id", recovery.formatId())
                    .put("established", recovery.isEstablished())
                    .put(
                            "loss_start_time",
                            Instant.ofEpochMilli(recovery.lossStartMillis()).toString());
        }
        if (tls != null) {
            putTlsState(root.putObject("tls"), tls);
        }
        return root;
    }

    static ObjectNode formatRecoveryPlan(RecoveryPlan plan) {
        ObjectNode root = JsonNodeFactory.instance
                .objectNode()
                .put("id", plan.state().identity().formatId());
        plan.state().participants().stream().map(NodeIds::format).sorted().forEach(root.putArray("participants")::add);
        plan.listOmittedNodes().stream().map(NodeIds::format).sorted().forEach(root.putArray("omitted_nodes")::add);
        ArrayNode shards = root.putArray("shards");
        for (RecoveryPlan.Source source : plan.sources()) {
            ObjectNode shard = shards.addObject().put("shard", source.shard()).put("blocked", source.blocked());
            if (source.last().index() > 0) {
                shard.put("source", NodeIds.format(source.node()))
                        .put(
                                "last_entry_time",
                                Instant.ofEpochMilli(source.last().timeMillis()).toString());
            }
        }
        return root;
    }

    private static void putTlsState(ObjectNode state, TlsReloader tls) {
        TlsStatus status = tls.getStatus();
        state.put("certificate", status.certificate())
                .put("expires", status.getFirstExpiry().getValue().toString());
        if (status.issuer() != null) {
            state.put("issuer", status.issuer());
        }
        status.authorities().forEach(state.putArray("authorities")::add);
        tls.findReloadError().ifPresent(error -> state.put("reload_error", error));
    }
}
