package io.sagaledger.gateway.json;

import com.fasterxml.jackson.core.JsonGenerator;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.gateway.BuildVersion;
import io.sagaledger.gateway.ClusterView;
import io.sagaledger.gateway.Release;
import io.sagaledger.model.Response;
import io.sagaledger.model.SagaStatistics;
import io.sagaledger.replica.ShardStatus;
import java.io.IOException;
import java.util.Comparator;

/** Writes the result of {@code GET /v1/status}. */
public final class StatusJson {
    private StatusJson() {}

    public static void writeStatus(JsonGenerator json, int node, ClusterView view, Response.SiteStatus status)
            throws IOException {
        json.writeStartObject();
        json.writeStringField("node", NodeIds.format(node));
        json.writeStringField("site", NodeIds.formatSite(NodeIds.getSite(node)));
        json.writeStringField("version", BuildVersion.getVersion());
        writeFeatureLevel(json, status);
        json.writeBooleanField("has_quorum", view.hasQuorum());
        json.writeArrayFieldStart("sites");
        for (int site = 0; site < NodeIds.SITE_COUNT; site++) {
            writeSite(json, site, view, status);
        }
        json.writeEndArray();
        writeNodes(json, view);
        json.writeArrayFieldStart("shards");
        for (ShardStatus shard : status.shards().stream()
                .sorted(Comparator.comparingInt(ShardStatus::shard))
                .toList()) {
            writeShard(json, shard);
        }
        json.writeEndArray();
        json.writeEndObject();
    }

    /** Writes the level that all reported shards have activated. */
    private static void writeFeatureLevel(JsonGenerator json, Response.SiteStatus status) throws IOException {
        json.writeObjectField(
                "feature_level",
                status.shards().stream()
                        .map(ShardStatus::featureLevel)
                        .min(Comparator.naturalOrder())
                        .orElse(null));
    }

    private static void writeSite(JsonGenerator json, int site, ClusterView view, Response.SiteStatus status)
            throws IOException {
        json.writeStartObject();
        json.writeStringField("id", NodeIds.formatSite(site));
        json.writeBooleanField(
                "reachable",
                view.nodes().stream().anyMatch(node -> node.reachable() && NodeIds.getSite(node.id()) == site));
        json.writeNumberField(
                "owned_shards",
                status.shards().stream()
                        .filter(shard -> shard.ownerSite() == site)
                        .count());
        json.writeEndObject();
    }

    private static void writeNodes(JsonGenerator json, ClusterView view) throws IOException {
        Comparator<ClusterView.Node> bySite = Comparator.comparingInt(node -> NodeIds.getSite(node.id()));
        json.writeArrayFieldStart("nodes");
        for (ClusterView.Node node : view.nodes().stream()
                .sorted(bySite.thenComparingInt(ClusterView.Node::id))
                .toList()) {
            json.writeStartObject();
            json.writeStringField("id", NodeIds.format(node.id()));
            json.writeStringField("site", NodeIds.formatSite(NodeIds.getSite(node.id())));
            json.writeBooleanField("reachable", node.reachable());
            Release release = node.release();
            json.writeStringField("version", release == null ? null : release.version());
            json.writeObjectField("max_feature_level", release == null ? null : release.maxFeatureLevel());
            json.writeEndObject();
        }
        json.writeEndArray();
    }

    private static void writeShard(JsonGenerator json, ShardStatus shard) throws IOException {
        SagaStatistics sagas = SagaStatistics.of(shard);
        json.writeStartObject();
        json.writeNumberField("id", shard.shard());
        json.writeStringField("replica", NodeIds.format(shard.node()));
        json.writeStringField(
                "owner", shard.ownerSite() == NodeIds.NONE ? null : NodeIds.formatSite(shard.ownerSite()));
        json.writeNumberField("epoch", shard.epoch());
        json.writeBooleanField("lease", shard.lease());
        json.writeNumberField("lag", shard.lag());
        json.writeBooleanField("recovering", shard.recovering());
        json.writeBooleanField("serving", shard.serving());
        json.writeNumberField("accounts", sagas.accounts());
        json.writeNumberField("in_flight", sagas.inFlight());
        json.writeNumberField("approving", sagas.approving());
        json.writeNumberField("held", sagas.held());
        json.writeNumberField("inherited", sagas.inherited());
        json.writeNumberField("completed", sagas.completed());
        json.writeNumberField("compensated", sagas.compensated());
        json.writeNumberField("fenced_decisions", sagas.fencedDecisions());
        json.writeEndObject();
    }
}
