package io.sagaledger.server.console;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.consensus.FrameSender;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.gateway.ClusterView;
import io.sagaledger.gateway.operation.GatewayMetrics;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Collects the transfer duration histograms of all gateways, because a browser may reach only one node. An empty frame requests a
 * peer's histogram. Requests are sent only while a console polls, so an unused console costs nothing. Thread-safe.
 */
public final class LatencyCollector {
    private static final byte[] REQUEST_FRAME = {};

    /** Four polls of a console. The increments since an older histogram would show earlier transfers as current. */
    private static final long MAX_AGE_NANOS = 2_000_000_000;

    private record Histogram(long[] bucketCounts, long arrivalNanos) {
        Histogram(long[] bucketCounts) {
            this(bucketCounts, System.nanoTime());
        }
    }

    private final int localNode;
    private final FrameSender sender;
    private final Supplier<ClusterView> clusterView;
    private final Map<Integer, Histogram> histogramsByNode = new ConcurrentHashMap<>();
    private volatile @Nullable GatewayMetrics localMetrics;

    public LatencyCollector(int localNode, FrameSender sender, Supplier<ClusterView> clusterView) {
        this.localNode = localNode;
        this.sender = sender;
        this.clusterView = clusterView;
    }

    /** Peers' requests are ignored until the gateway has started and this is called. */
    public void setLocalMetrics(GatewayMetrics metrics) {
        localMetrics = metrics;
    }

    public void onFrame(int sourceNode, byte[] frame) {
        GatewayMetrics metrics = localMetrics;
        if (frame.length > 0) {
            histogramsByNode.put(
                    sourceNode,
                    new Histogram(LongStream.generate(new ByteReader(frame)::readLong)
                            .limit(frame.length / Long.BYTES)
                            .toArray()));
        } else if (metrics != null) {
            ByteWriter writer = new ByteWriter();
            Arrays.stream(metrics.getDurationBucketCounts()).forEach(writer::writeLong);
            sender.sendFrame(sourceNode, writer.toByteArray());
        }
    }

    /** Returns the newest known histogram of each node as JSON, and requests the peers' histograms for the next call. */
    byte[] collectHistograms() {
        clusterView.get().nodes().stream()
                .filter(node -> node.reachable() && node.id() != localNode)
                .forEach(node -> sender.sendFrame(node.id(), REQUEST_FRAME));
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
