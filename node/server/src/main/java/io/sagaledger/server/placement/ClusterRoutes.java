package io.sagaledger.server.placement;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sagaledger.consensus.ConsensusNode;
import io.sagaledger.gateway.Access;
import io.sagaledger.gateway.ExtraRoute;
import io.sagaledger.gateway.HttpReply;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.placement.ClusterMap;
import io.sagaledger.placement.ClusterMapBuilder;
import io.sagaledger.placement.PlacementAgent;
import io.sagaledger.placement.PlacementException;
import io.sagaledger.placement.RebalancePlanner;
import io.sagaledger.placement.recovery.RecoveryIdentity;
import io.sagaledger.server.config.NodeAddress;
import io.sagaledger.server.config.NodeConfig;
import io.sagaledger.server.thread.Mailbox;
import io.sagaledger.server.tls.TlsReloader;
import io.sagaledger.server.upgrade.UpgradeFinalizer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The operator's routes under {@code /v1/cluster}. Every change is idempotent, so a client may repeat it. */
public final class ClusterRoutes {

    private final NodeConfig config;
    private final Membership membership;
    private final Supplier<RecoveryIdentity> recovery;
    private final Mailbox<PlacementAgent> placement;
    private final Mailbox<ConsensusNode> consensus;
    private final UpgradeFinalizer finalizer;
    private final @Nullable TlsReloader tls;

    public ClusterRoutes(
            NodeConfig config,
            Membership membership,
            Supplier<RecoveryIdentity> recovery,
            Mailbox<PlacementAgent> placement,
            Mailbox<ConsensusNode> consensus,
            UpgradeFinalizer finalizer,
            @Nullable TlsReloader tls) {
        this.config = config;
        this.membership = membership;
        this.recovery = recovery;
        this.placement = placement;
        this.consensus = consensus;
        this.finalizer = finalizer;
        this.tls = tls;
    }

    public List<ExtraRoute> createRoutes() {
        return List.of(
                createRoute(
                        "GET", "", Set.of(), _ -> CompletableFuture.completedFuture(formatMap(membership.getMap()))),
                createRoute("GET", "/plan", Set.of("exclude"), this::planMoves),
                createRoute("PUT", "/nodes/{node}", Set.of("node", "host", "api_port", "peer_port"), this::putNode)
                        .withAuditing("put_node")
                        .withFencing(),
                createRoute(
                                "DELETE",
                                "/nodes/{node}",
                                Set.of("node"),
                                request -> changeMap(request, builder -> builder.removeNode(request.getNode("node"))))
                        .withAuditing("remove_node")
                        .withFencing(),
                createRoute(
                                "PUT",
                                "/drains/{target}",
                                Set.of("target"),
                                request -> changeMap(
                                        request,
                                        builder -> builder.drainNodes(request.getTargetNodes(builder.getBase()))))
                        .withAuditing("drain")
                        .withFencing(),
                createRoute(
                                "DELETE",
                                "/drains/{target}",
                                Set.of("target"),
                                request -> changeMap(
                                        request,
                                        builder -> builder.undrainNodes(request.getTargetNodes(builder.getBase()))))
                        .withAuditing("undrain")
                        .withFencing(),
                createRoute("POST", "/moves", Set.of("shard", "destination"), this::startMove)
                        .withAuditing("move_shard")
                        .withFencing(),
                createRoute(
                                "POST",
                                "/finalize-upgrade",
                                Set.of(),
                                _ -> finalizer.finalizeUpgrade().thenApply(ClusterJson::formatFinalization))
                        .withAuditing("finalize_upgrade")
                        .withFencing(),
                createRoute("GET", "/local", Set.of(), _ -> queryLocalState()),
                createRoute("GET", "/local/recovery-plan", Set.of(), _ -> planRecovery(true)),
                createRoute("POST", "/local/force-recovery", Set.of("accept_data_loss"), this::forceRecovery)
                        .withDeferredAuditing("force_recovery")
                        .withFencing());
    }

    private CompletableFuture<ObjectNode> planMoves(ClusterRequest request) {
        ClusterMap map = membership.getMap();
        return CompletableFuture.completedFuture(
                ClusterJson.formatMoves(map, RebalancePlanner.planMoves(map, request.getExcludedNodes(map))));
    }

    private CompletableFuture<ObjectNode> putNode(ClusterRequest request) {
        NodeAddress address = NodeAddress.createValidated(
                request.getNode("node"),
                request.getText("host"),
                request.getInt("api_port"),
                request.getInt("peer_port"));
        return changeMap(request, builder -> {
            address.checkUnused(membership.listAddresses(builder.getBase()));
            builder.putNode(
                    address.node(), new ClusterMap.Address(address.host(), address.apiPort(), address.peerPort()));
        });
    }

    private CompletableFuture<ObjectNode> startMove(ClusterRequest request) {
        int shard = request.getInt("shard");
        int destination = request.getNode("destination");
        return callAgent(agent -> agent.startMove(shard, destination, request::checkDeadline));
    }

    private CompletableFuture<ObjectNode> forceRecovery(ClusterRequest request) {
        request.checkTrue("accept_data_loss");
        return planRecovery(false);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // thenCompose unwraps the nested future.
    private CompletableFuture<ObjectNode> planRecovery(boolean dryRun) {
        return placement
                .postQuery(agent -> agent.getRecovery().forceRecovery(dryRun))
                .thenCompose(result -> result)
                .thenCompose(plan -> queryLocalState().thenApply(state -> {
                    plan.ifPresent(present -> state.set("recovery_plan", ClusterJson.formatRecoveryPlan(present)));
                    return state;
                }));
    }

    private CompletableFuture<ObjectNode> queryLocalState() {
        return consensus.postQuery(node ->
                ClusterJson.formatLocalState(config.self().node(), membership.getMap(), recovery.get(), node, tls));
    }

    /** The deadline is checked after the map is read. From then on, any other change makes the compare-and-set fail. */
    private CompletableFuture<ObjectNode> changeMap(ClusterRequest request, Consumer<ClusterMapBuilder> change) {
        return callAgent(agent -> agent.changeMap(builder -> {
            request.checkDeadline();
            change.accept(builder);
        }));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // thenCompose unwraps the nested future.
    private CompletableFuture<ObjectNode> callAgent(Function<PlacementAgent, CompletableFuture<ClusterMap>> call) {
        return placement.postQuery(call).thenCompose(result -> result).thenApply(this::formatMap);
    }

    private ObjectNode formatMap(ClusterMap map) {
        return ClusterJson.formatMap(map, membership.listAddresses(map));
    }

    private static ExtraRoute createRoute(
            String method,
            String path,
            Set<String> fieldNames,
            Function<ClusterRequest, CompletableFuture<ObjectNode>> handler) {
        return new ExtraRoute(
                method,
                "/v1/cluster" + path,
                Access.OPERATOR,
                (parameters, body, deadlineCheck) -> CompletableFuture.completedFuture(body)
                        .thenCompose(content ->
                                handler.apply(ClusterRequest.parse(parameters, content, fieldNames, deadlineCheck)))
                        .thenApply(json -> HttpReply.ofJson((json + "\n").getBytes(StandardCharsets.UTF_8)))
                        .exceptionally(ClusterRoutes::formatFailure));
    }

    private static HttpReply formatFailure(Throwable wrapper) {
        Throwable failure = Objects.requireNonNullElse(wrapper.getCause(), wrapper);
        ErrorCode code = switch (failure) {
            case PlacementException refusal -> refusal.getCode();
            case IllegalArgumentException _ -> ErrorCode.INVALID_REQUEST;
            default -> throw new CompletionException(failure);
        };
        return HttpReply.ofProblem(code, String.valueOf(failure.getMessage()));
    }
}
