package io.sagaledger.server.access;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.gateway.ClusterView;
import io.sagaledger.model.Settings;
import io.sagaledger.replica.machine.FeatureLevel;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * Copies the newest operator tokens between connected nodes. That needs no quorum, so a node that cannot apply a revocation learns it from any peer
 * that has. An excerpt is a {@link Settings} with only its version and its operator tokens. Thread-safe.
 */
public final class OperatorTokenExchange {
    public static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    /** The worker address that marks a frame on the console lane as a query or its reply. */
    public static final int EXCHANGE_WORKER = 4;

    private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(2);

    private record Query(Set<Integer> pendingNodes, CompletableFuture<Boolean> answered) {}

    private final int localNode;
    private final IntSupplier activeLevel;
    private final Supplier<Settings> appliedSettings;
    private final Supplier<List<ClusterView.Node>> nodes;
    private final BiConsumer<Integer, byte[]> sender;
    private final Map<Long, Query> queriesByNonce = new ConcurrentHashMap<>();
    private volatile Settings excerpt = Settings.EMPTY;

    public OperatorTokenExchange(
            int localNode,
            IntSupplier activeLevel,
            Supplier<Settings> appliedSettings,
            Supplier<List<ClusterView.Node>> nodes,
            BiConsumer<Integer, byte[]> sender) {
        this.localNode = localNode;
        this.activeLevel = activeLevel;
        this.appliedSettings = appliedSettings;
        this.nodes = nodes;
        this.sender = sender;
    }

    /** The file belongs to level 4. */
    boolean isFileEnabled() {
        return activeLevel.getAsInt() >= FeatureLevel.LEVEL_4;
    }

    public Settings getExcerpt() {
        Settings applied = appliedSettings.get();
        if (applied.version() > excerpt.version()) {
            recordExcerpt(applied.createEmptyExcerpt().withOperatorTokens(applied.operatorTokens()));
        }
        return excerpt;
    }

    synchronized void recordExcerpt(Settings candidate) {
        if (candidate.version() > excerpt.version()) {
            excerpt = candidate;
        }
    }

    /**
     * Asks every connected node for newer tokens. The result tells whether the nodes that replied within {@code REPLY_TIMEOUT} span a majority of sites.
     * A node of an older release is not asked, and counts as having replied.
     */
    public CompletableFuture<Boolean> queryPeers() {
        List<ClusterView.Node> connected =
                nodes.get().stream().filter(ClusterView.Node::reachable).toList();
        var query = new Query(ConcurrentHashMap.newKeySet(), new CompletableFuture<>());
        connected.stream()
                .filter(node -> node.supportsLevel(FeatureLevel.LEVEL_4))
                .map(ClusterView.Node::id)
                .filter(node -> node != localNode)
                .forEach(query.pendingNodes()::add);
        long nonce = ThreadLocalRandom.current().nextLong();
        queriesByNonce.put(nonce, query);
        ByteWriter frame = startFrame(false, nonce);
        frame.writeVarLong(getExcerpt().version());
        query.pendingNodes().forEach(node -> sender.accept(node, frame.toByteArray()));
        completeIfAnswered(query);
        return query.answered()
                .completeOnTimeout(false, REPLY_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .thenApply(_ -> {
                    queriesByNonce.remove(nonce);
                    return connected.stream()
                                    .filter(node -> !query.pendingNodes().contains(node.id()))
                                    .map(node -> NodeIds.getSite(node.id()))
                                    .distinct()
                                    .count()
                            >= NodeIds.QUORUM_SIZE;
                });
    }

    public void onFrame(int sourceNode, byte[] frame) {
        var reader = new ByteReader(frame);
        boolean isReply = reader.readBoolean();
        long nonce = reader.readLong();
        if (isReply) {
            recordExcerpt(Settings.readFrom(reader));
            Query query = queriesByNonce.get(nonce);
            if (query != null) {
                query.pendingNodes().remove(sourceNode);
                completeIfAnswered(query);
            }
        } else {
            Settings newest = getExcerpt();
            ByteWriter reply = startFrame(true, nonce);
            (newest.version() > reader.readVarLong() ? newest : Settings.EMPTY).writeTo(reply);
            sender.accept(sourceNode, reply.toByteArray());
        }
    }

    private static void completeIfAnswered(Query query) {
        if (query.pendingNodes().isEmpty()) {
            query.answered().complete(true);
        }
    }

    private static ByteWriter startFrame(boolean isReply, long nonce) {
        var frame = new ByteWriter();
        frame.writeBoolean(isReply);
        frame.writeLong(nonce);
        return frame;
    }
}
