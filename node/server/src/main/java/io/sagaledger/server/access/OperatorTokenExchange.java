package io.sagaledger.server.access;

import com.google.protobuf.ByteString;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.gateway.ClusterView;
import io.sagaledger.model.Settings;
import io.sagaledger.server.control.ControlSender;
import io.sagaledger.server.wire.ControlMessage;
import io.sagaledger.server.wire.TokenQuery;
import io.sagaledger.server.wire.TokenReply;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Copies the newest operator tokens between connected nodes. That needs no quorum, so a node that cannot apply a revocation learns it from any peer
 * that has. An excerpt is a {@link Settings} with only its version and its operator tokens. Thread-safe.
 */
public final class OperatorTokenExchange {
    public static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(2);

    private record Query(Set<Integer> pendingNodes, CompletableFuture<Boolean> answered) {}

    private final int localNode;
    private final Supplier<Settings> appliedSettings;
    private final Supplier<List<ClusterView.Node>> nodes;
    private final ControlSender sender;
    private final Map<Long, Query> queriesByNonce = new ConcurrentHashMap<>();
    private volatile Settings excerpt = Settings.EMPTY;

    public OperatorTokenExchange(
            int localNode,
            Supplier<Settings> appliedSettings,
            Supplier<List<ClusterView.Node>> nodes,
            ControlSender sender) {
        this.localNode = localNode;
        this.appliedSettings = appliedSettings;
        this.nodes = nodes;
        this.sender = sender;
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
     */
    public CompletableFuture<Boolean> queryPeers() {
        return queryNodes(nodes.get());
    }

    /** Like {@link #queryPeers}, for the reachable ones of {@code candidates}. */
    public CompletableFuture<Boolean> queryNodes(List<ClusterView.Node> candidates) {
        List<ClusterView.Node> connected =
                candidates.stream().filter(ClusterView.Node::reachable).toList();
        var query = new Query(ConcurrentHashMap.newKeySet(), new CompletableFuture<>());
        connected.stream()
                .map(ClusterView.Node::id)
                .filter(node -> node != localNode)
                .forEach(query.pendingNodes()::add);
        long nonce = ThreadLocalRandom.current().nextLong();
        queriesByNonce.put(nonce, query);
        var message = ControlMessage.newBuilder()
                .setTokenQuery(TokenQuery.newBuilder()
                        .setNonce(nonce)
                        .setSettingsVersion(getExcerpt().version()));
        query.pendingNodes().forEach(node -> sender.sendMessage(node, message));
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

    public void onQuery(int sourceNode, TokenQuery query) {
        TokenReply.Builder reply = TokenReply.newBuilder().setNonce(query.getNonce());
        Settings newest = getExcerpt();
        if (newest.version() > query.getSettingsVersion()) {
            var writer = new ByteWriter();
            newest.writeTo(writer);
            reply.setExcerpt(ByteString.copyFrom(writer.getArray(), 0, writer.size()));
        }
        sender.sendMessage(sourceNode, ControlMessage.newBuilder().setTokenReply(reply));
    }

    public void onReply(int sourceNode, TokenReply reply) {
        if (reply.hasExcerpt()) {
            recordExcerpt(Settings.readFrom(new ByteReader(reply.getExcerpt().toByteArray())));
        }
        Query query = queriesByNonce.get(reply.getNonce());
        if (query != null) {
            query.pendingNodes().remove(sourceNode);
            completeIfAnswered(query);
        }
    }

    private static void completeIfAnswered(Query query) {
        if (query.pendingNodes().isEmpty()) {
            query.answered().complete(true);
        }
    }
}
