package io.sagaledger.server.console;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.gateway.ClusterView;
import io.sagaledger.gateway.operation.GatewayMetrics;
import io.sagaledger.server.control.ControlSender;
import io.sagaledger.server.wire.ControlMessage;
import io.sagaledger.server.wire.LatencyQuery;
import io.sagaledger.server.wire.LatencyReply;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Collects the transfer duration histograms of all gateways, because a browser may reach only one node.
 * Queries are sent only while a console polls, so an unused console costs nothing. Thread-safe.
 */
public final class LatencyCollector {
    /** Four polls of a console. The increments since an older histogram would show earlier transfers as current. */
    private static final long MAX_AGE_NANOS = 2_000_000_000;

    private record Histogram(long[] bucketCounts, long arrivalNanos) {
        Histogram(long[] bucketCounts) {
            this(bucketCounts, System.nanoTime());
        }
    }

    private final int localNode;
    private final ControlSender sender;
    private final Supplier<ClusterView> clusterView;
    private final Map<Integer, Histogram> histogramsByNode = new ConcurrentHashMap<>();
    private volatile @Nullable GatewayMetrics localMetrics;

    public LatencyCollector(int localNode, ControlSender sender, Supplier<ClusterView> clusterView) {
        this.localNode = localNode;
        this.sender = sender;
        this.clusterView = clusterView;
    }

    /** Peers' requests are ignored until the gateway has started and this is called. */
    public void setLocalMetrics(GatewayMetrics metrics) {
        localMetrics = metrics;
    }

    public void onQuery(int sourceNode) {
        GatewayMetrics metrics = localMetrics;
        if (metrics != null) {
            LatencyReply.Builder reply = LatencyReply.newBuilder();
            Arrays.stream(metrics.getDurationBucketCounts()).forEach(reply::addBucketCounts);
            sender.sendMessage(sourceNode, ControlMessage.newBuilder().setLatencyReply(reply));
        }
    }

    public void onReply(int sourceNode, LatencyReply reply) {
        histogramsByNode.put(
                sourceNode,
                new Histogram(reply.getBucketCountsList().stream()
                        .mapToLong(Long::longValue)
                        .toArray()));
    }

    /** Returns the newest known histogram of each node as JSON, and requests the peers' histograms for the next call. */
    byte[] collectHistograms() {
        clusterView.get().nodes().stream()
                .filter(node -> node.reachable() && node.id() != localNode)
                .forEach(node -> sender.sendMessage(
                        node.id(), ControlMessage.newBuilder().setLatencyQuery(LatencyQuery.getDefaultInstance())));
        GatewayMetrics metrics = localMetrics;
        if (metrics != null) {
            histogramsByNode.put(localNode, new Histogram(metrics.getDurationBucketCounts()));
        }
        histogramsByNode.values().removeIf(histogram -> System.nanoTime() - histogram.arrivalNanos() > MAX_AGE_NANOS);
        ObjectNode root = JsonNodeFactory.instance.objectNode();
        Arrays.stream(GatewayMetrics.getDurationBoundsMillis()).forEach(root.putArray("bounds_ms")::add);
        ObjectNode nodes = root.putObject("bucket_counts");
        histogramsByNode.forEach((node, histogram) ->
                Arrays.stream(histogram.bucketCounts()).forEach(nodes.putArray(NodeIds.format(node))::add));
        return root.toString().getBytes(StandardCharsets.UTF_8);
    }
}
