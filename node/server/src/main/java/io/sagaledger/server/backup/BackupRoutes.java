package io.sagaledger.server.backup;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sagaledger.engine.runtime.PaymentProtocol;
import io.sagaledger.gateway.Access;
import io.sagaledger.gateway.ExtraRoute;
import io.sagaledger.gateway.HttpReply;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.replica.ShardExport;
import io.sagaledger.replica.Topology;
import io.sagaledger.replica.cut.BackupSource;
import io.sagaledger.replica.host.ShardHost;
import io.sagaledger.server.config.CarriedSettings;
import io.sagaledger.server.config.ClusterIdentity;
import io.sagaledger.server.config.NodeConfig;
import io.sagaledger.server.thread.Mailbox;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The operator routes by which the {@code backup} command captures and downloads this node's replicas. */
public final class BackupRoutes {
    /** Limits how far one request can advance the cut number, which every channel message carries. */
    private static final long MAX_CUT_ADVANCE = 1 << 20;

    /** A replica that is removed drops its callbacks. */
    private static final long REPLY_TIMEOUT_SECONDS = 20;

    /** Runs on the worker of {@code source}, and completes {@code reply} then or later. */
    @FunctionalInterface
    private interface ReplicaHandler {
        void handleRequest(BackupSource source, BackupRequest request, Consumer<HttpReply> reply);
    }

    private record BackupRequest(int shard, long cutNumber, Map<String, String> parameters) {}

    private final ClusterIdentity cluster;
    private final CarriedSettings carriedSettings;
    private final Topology topology;
    private final List<? extends Mailbox<ShardHost>> workers;

    public BackupRoutes(NodeConfig config, List<? extends Mailbox<ShardHost>> workers) {
        this.cluster = config.cluster();
        this.carriedSettings = config.carriedSettings();
        this.topology = cluster.createInitialTopology();
        this.workers = workers;
    }

    public List<ExtraRoute> createRoutes() {
        return List.of(
                new ExtraRoute("GET", "/v1/backup", Access.ADMIN, (_, _, _) -> describeNode()),
                createReplicaRoute("PUT", "", BackupRoutes::registerBackup).withAuditing("backup"),
                createReplicaRoute("POST", "/capture", requireRegistration(BackupRoutes::captureCut)),
                createReplicaRoute("GET", "/{part}/{block}", requireRegistration(BackupRoutes::readBlock)),
                createReplicaRoute("DELETE", "", requireRegistration((source, _, reply) -> {
                    source.removeRegistration();
                    reply.accept(createReply(JsonNodeFactory.instance.objectNode()));
                })));
    }

    private CompletableFuture<HttpReply> describeNode() {
        ObjectNode body = JsonNodeFactory.instance
                .objectNode()
                .put("cluster_id", cluster.id())
                .put("format_version", BackupManifest.FORMAT_VERSION)
                .put("key_hash_seed", HexFormat.of().toHexDigits(cluster.keyHashSeed()))
                .put("shard_count", cluster.shardCount())
                .put("heap_bytes", Runtime.getRuntime().maxMemory());
        body.set("configuration", carriedSettings.values());
        CompletableFuture<ArrayNode> replicas = CompletableFuture.completedFuture(body.putArray("replicas"));
        for (Mailbox<ShardHost> worker : workers) {
            replicas = replicas.thenCompose(list -> worker.postQuery(host -> addServingReplicas(host, list)));
        }
        return replicas.thenApply(_ -> createReply(body));
    }

    private ArrayNode addServingReplicas(ShardHost host, ArrayNode replicas) {
        for (int shard = 0; shard < topology.sharding().getGroupCount(); shard++) {
            BackupSource source = host.findBackupSource(shard);
            if (source != null && source.isServing()) {
                replicas.addObject()
                        .put("shard", shard)
                        .put("cut", source.getCutNumber())
                        .put("table_bytes", source.estimateTableBytes());
            }
        }
        return replicas;
    }

    private ExtraRoute createReplicaRoute(String method, String pathSuffix, ReplicaHandler handler) {
        return new ExtraRoute(method, "/v1/backup/{cut}/{shard}" + pathSuffix, Access.ADMIN, (parameters, _, _) -> {
            CompletableFuture<HttpReply> reply = new CompletableFuture<>();
            dispatchRequest(parameters, handler, reply::complete);
            return reply.orTimeout(REPLY_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        });
    }

    private void dispatchRequest(Map<String, String> parameters, ReplicaHandler handler, Consumer<HttpReply> reply) {
        long shard = parseNumber(parameters, "shard");
        long cutNumber = parseNumber(parameters, "cut");
        if (shard < 0 || shard > cluster.shardCount()) {
            reply.accept(HttpReply.ofInvalidField("shard", "must be an integer from 0 to " + cluster.shardCount()));
            return;
        }
        if (cutNumber < 1) {
            reply.accept(HttpReply.ofInvalidField("cut", "must be a positive integer"));
            return;
        }
        var request = new BackupRequest((int) shard, cutNumber, parameters);
        workers.get(topology.getWorker(request.shard())).postTask(host -> {
            BackupSource source = host.findBackupSource(request.shard());
            if (source == null) {
                reply.accept(HttpReply.ofProblem(ErrorCode.CONFLICT, "this node has no replica of shard=" + shard));
            } else {
                handler.handleRequest(source, request, reply);
            }
        });
    }

    private static ReplicaHandler requireRegistration(ReplicaHandler handler) {
        return (source, request, reply) -> {
            if (source.renewRegistration(request.cutNumber())) {
                handler.handleRequest(source, request, reply);
            } else {
                reply.accept(HttpReply.ofProblem(
                        ErrorCode.CONFLICT,
                        "the backup of shard=%d at cut=%d is not registered, has expired or has failed"
                                .formatted(request.shard(), request.cutNumber())));
            }
        };
    }

    private static void registerBackup(BackupSource source, BackupRequest request, Consumer<HttpReply> reply) {
        long maxCutNumber = source.getCutNumber() + MAX_CUT_ADVANCE;
        if (request.cutNumber() > maxCutNumber) {
            reply.accept(HttpReply.ofInvalidField("cut", "must be at most " + maxCutNumber));
            return;
        }
        source.registerBackup(
                request.cutNumber(),
                () -> reply.accept(createReply(JsonNodeFactory.instance.objectNode())),
                refusal -> reply.accept(HttpReply.ofProblem(
                        PaymentProtocol.INSTANCE.createProblem(refusal).code(), refusal.detail())));
    }

    private static void captureCut(BackupSource source, BackupRequest request, Consumer<HttpReply> reply) {
        source.requestCut();
        ShardExport export = source.findExport();
        ObjectNode body = JsonNodeFactory.instance
                .objectNode()
                .put("shard", request.shard())
                .put("captured", export != null);
        if (export != null) {
            for (ShardExport.Part part : ShardExport.Part.values()) {
                body.put(part.getFileName() + "_bytes", export.getSizeBytes(part));
            }
        }
        reply.accept(createReply(body));
    }

    private static void readBlock(BackupSource source, BackupRequest request, Consumer<HttpReply> reply) {
        ShardExport export = source.findExport();
        ShardExport.Part part = Arrays.stream(ShardExport.Part.values())
                .filter(candidate ->
                        candidate.getFileName().equals(request.parameters().get("part")))
                .findFirst()
                .orElse(null);
        long blockIndex = parseNumber(request.parameters(), "block");
        if (export == null) {
            reply.accept(HttpReply.ofProblem(
                    ErrorCode.CONFLICT, "cut=%d is not captured yet".formatted(request.cutNumber())));
        } else if (part == null) {
            reply.accept(HttpReply.ofInvalidField("part", "must be checkpoint or history"));
        } else if (blockIndex < 0 || blockIndex >= Math.ceilDiv(export.getSizeBytes(part), ShardExport.BLOCK_BYTES)) {
            reply.accept(HttpReply.ofInvalidField("block", "must be the index of a block of the part"));
        } else {
            export.readBlock(
                    part,
                    blockIndex,
                    block -> reply.accept(HttpReply.ofContent("application/octet-stream", block)),
                    () -> reply.accept(HttpReply.ofProblem(
                            ErrorCode.CONFLICT,
                            "block=%d of shard=%d is damaged on this node".formatted(blockIndex, request.shard()))));
        }
    }

    /** Returns -1 unless the parameter is a non-negative integer. */
    private static long parseNumber(Map<String, String> parameters, String name) {
        String text = parameters.getOrDefault(name, "");
        return text.matches("[0-9]{1,18}") ? Long.parseLong(text) : -1;
    }

    private static HttpReply createReply(ObjectNode body) {
        return HttpReply.ofJson(body.toString().getBytes(StandardCharsets.UTF_8));
    }
}
