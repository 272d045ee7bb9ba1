package io.sagaledger.cli.cluster;

import io.sagaledger.client.ApiUrls;
import io.sagaledger.client.ClientConfig;
import io.sagaledger.client.admin.AdminClient;
import io.sagaledger.client.admin.AdminRequest;
import io.sagaledger.client.admin.OutcomeUnknownException;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.server.config.NodeAddress;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The routes under {@code /v1/cluster}. They are idempotent, so they are retried across nodes. */
final class ClusterApi implements AutoCloseable {
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(8);
    /** Exceeds the 15 s for which a coordinator waits for its peers. */
    private static final Duration RECOVERY_PLAN_TIMEOUT = Duration.ofSeconds(20);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    record Node(String id, String host, int apiPort, int peerPort, boolean drained, List<Integer> shards) {}

    record Move(int shard, String source, String destination, boolean switched) {}

    record Placement(long version, int controlShard, List<Node> nodes, List<Move> moves) {}

    record Finalization(int featureLevel, List<Integer> pendingShards) {}

    record Plan(List<Move> moves) {}

    record LocalState(
            String id,
            long version,
            String buildVersion,
            String health,
            List<String> unreachablePeers,
            List<Integer> unhealthyShards,
            List<Integer> ownedShards,
            List<Integer> recoveringShards,
            List<Integer> blockedShards,
            @Nullable TlsState tls,
            @Nullable Recovery recovery,
            @Nullable RecoveryPlan recoveryPlan) {}

    record Recovery(String id, boolean established, String lossStartTime) {}

    record RecoveryPlan(String id, List<String> participants, List<String> omittedNodes, List<LogSource> shards) {}

    /** {@code source} and {@code lastEntryTime} are null if no participant has an entry of {@code shard}. */
    record LogSource(
            int shard, @Nullable String source, @Nullable String lastEntryTime, boolean blocked) {}

    record TlsState(
            String certificate,
            String expires,
            @Nullable String issuer,
            List<String> authorities,
            @Nullable String reloadError) {}

    @FunctionalInterface
    interface PlacementCondition {
        boolean test(Placement placement) throws IOException;
    }

    private final AdminClient admin;
    private final String scheme;
    private boolean mayHaveChanged;

    ClusterApi(ClientConfig config) {
        admin = new AdminClient(config);
        scheme = config.nodes().getFirst().getScheme();
    }

    /** Polls until a node has a placement of at least {@code minVersion} that satisfies {@code condition}. */
    Placement awaitPlacement(long minVersion, PlacementCondition condition) throws IOException, InterruptedException {
        while (true) {
            Placement placement = getPlacement();
            if (placement.version() >= minVersion && condition.test(placement)) {
                return placement;
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** Polls until {@code node} has applied {@code version} and, if it is drained, owns no shard; or until it is unreachable. */
    void awaitDrainState(Node node, long version) throws InterruptedException {
        while (findLocalState(node)
                .filter(state -> state.version() < version
                        || (node.drained() && !state.ownedShards().isEmpty()))
                .isPresent()) {
            Thread.sleep(POLL_INTERVAL);
        }
    }

    Placement getPlacement() throws IOException, InterruptedException {
        return callAnyNode("GET", "", Map.of(), Placement.class);
    }

    List<Move> planMoves(List<String> excludedNodes) throws IOException, InterruptedException {
        String query =
                excludedNodes.isEmpty() ? "" : "?exclude=" + ApiUrls.encodeComponent(String.join(",", excludedNodes));
        return callAnyNode("GET", "/plan" + query, Map.of(), Plan.class).moves();
    }

    Placement startMove(int shard, String destination) throws IOException, InterruptedException {
        return callAnyNode("POST", "/moves", Map.of("shard", shard, "destination", destination), Placement.class);
    }

    void putNode(NodeAddress address) throws IOException, InterruptedException {
        callAnyNode(
                "PUT",
                "/nodes/" + NodeIds.format(address.node()),
                Map.of("host", address.host(), "api_port", address.apiPort(), "peer_port", address.peerPort()),
                Placement.class);
    }

    Finalization finalizeUpgrade() throws IOException, InterruptedException {
        return callAnyNode("POST", "/finalize-upgrade", Map.of(), Finalization.class);
    }

    void removeNode(String node) throws IOException, InterruptedException {
        callAnyNode("DELETE", "/nodes/" + ApiUrls.encodeComponent(node), Map.of(), Placement.class);
    }

    Placement setDrained(String target, boolean drained) throws IOException, InterruptedException {
        return callAnyNode(
                drained ? "PUT" : "DELETE", "/drains/" + ApiUrls.encodeComponent(target), Map.of(), Placement.class);
    }

    /** Returns an empty result if {@code node} does not answer. Thread-safe. */
    Optional<LocalState> findLocalState(Node node) {
        return queryNode(node, "/local", LocalState.class);
    }

    /** Returns the placement that {@code node} has, or an empty result if it does not answer. Thread-safe. */
    Optional<Placement> findPlacement(Node node) {
        return queryNode(node, "", Placement.class);
    }

    private <T> Optional<T> queryNode(Node node, String path, Class<T> type) {
        try {
            return Optional.of(callNode(getUrl(node), "GET", path, Map.of(), type));
        } catch (IOException _) {
            return Optional.empty();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return Optional.empty();
        }
    }

    /** Lets {@code coordinator} plan a recovery, and start it unless {@code dryRun}. The result is empty if no shard is blocked. */
    Optional<RecoveryPlan> forceRecovery(Node coordinator, boolean dryRun) throws IOException, InterruptedException {
        AdminRequest request = dryRun
                ? new AdminRequest("GET", "/v1/cluster/local/recovery-plan", null, RECOVERY_PLAN_TIMEOUT)
                : new AdminRequest(
                        "POST",
                        "/v1/cluster/local/force-recovery",
                        Map.of("accept_data_loss", true),
                        RECOVERY_PLAN_TIMEOUT);
        return Optional.ofNullable(
                admin.callNode(getUrl(coordinator), request, LocalState.class).recoveryPlan());
    }

    /** Returns an {@link UnfinishedChangeException} if a request of this client has or may have changed the cluster, otherwise {@code failure}. */
    IOException classifyFailure(IOException failure) {
        return mayHaveChanged ? new UnfinishedChangeException(failure) : failure;
    }

    @Override
    public void close() {
        admin.close();
    }

    private <T> T callAnyNode(String method, String path, Map<String, Object> body, Class<T> type)
            throws IOException, InterruptedException {
        try {
            T result = admin.callAnyNode(createRequest(method, path, body), type);
            mayHaveChanged |= !method.equals("GET");
            return result;
        } catch (IOException exception) {
            mayHaveChanged |= exception instanceof OutcomeUnknownException;
            throw classifyFailure(exception);
        }
    }

    private <T> T callNode(URI url, String method, String path, Map<String, Object> body, Class<T> type)
            throws IOException, InterruptedException {
        return admin.callNode(url, createRequest(method, path, body), type);
    }

    private static AdminRequest createRequest(String method, String path, Map<String, Object> body) {
        return new AdminRequest(
                method,
                "/v1/cluster" + path,
                body.isEmpty() ? null : body,
                method.equals("GET") ? READ_TIMEOUT : WRITE_TIMEOUT);
    }

    private URI getUrl(Node node) {
        String host = node.host().contains(":") ? "[" + node.host() + "]" : node.host();
        return URI.create(scheme + "://" + host + ":" + node.apiPort());
    }
}
