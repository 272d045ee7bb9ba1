package io.sagaledger.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sagaledger.client.ClientConfig;
import io.sagaledger.client.admin.AdminClient;
import io.sagaledger.client.admin.AdminRequest;
import io.sagaledger.client.admin.RefusedException;
import io.sagaledger.replica.cut.BackupSource;
import io.sagaledger.replica.machine.Sharding;
import io.sagaledger.server.backup.BackupManifest;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Coordinates one cut: selects a replica of each shard, registers the cut with all of them, requests it and downloads it. */
final class BackupAttempt implements AutoCloseable {
    /** Exceeds the cuts that audits and multi-account reads can take during the registration. */
    private static final long CUT_ADVANCE = 4096;

    private static final int CONCURRENT_SHARDS = 8;
    private static final long RENEWAL_INTERVAL_SECONDS = BackupSource.IDLE_TIMEOUT.toSeconds() / 6;

    /** The answer of the first node to {@code GET /v1/backup}, and the selected replicas. */
    private record Selection(JsonNode cluster, Map<Integer, URI> nodesByShard, long maxCutNumber) {}

    @FunctionalInterface
    private interface DownloadStep {
        void runStep(ShardDownload download) throws IOException, InterruptedException;
    }

    private final List<URI> nodes;
    private final Path outputDirectory;
    private final RateLimiter limiter;
    private final AdminClient admin;
    private final List<ShardDownload> downloads = new ArrayList<>();

    BackupAttempt(ClientConfig config, Path outputDirectory, RateLimiter limiter) {
        this.nodes = config.nodes();
        this.outputDirectory = outputDirectory;
        this.limiter = limiter;
        this.admin = new AdminClient(config);
    }

    /** Writes every file of the backup except the returned manifest. */
    BackupManifest copyCluster() throws IOException, InterruptedException {
        Instant startedAt = Instant.ofEpochMilli(System.currentTimeMillis());
        Selection selection = selectReplicas();
        selection
                .nodesByShard()
                .forEach((shard, node) ->
                        downloads.add(new ShardDownload(admin, node, shard, selection.maxCutNumber() + CUT_ADVANCE)));
        // An interrupted registration could succeed unnoticed, and block the next attempt until its idle timeout.
        runOnAllShards(ShardDownload::registerBackup, false);

        JsonNode cluster = selection.cluster();
        String clusterId = cluster.path("cluster_id").asText();
        Map<String, BackupManifest.FileSummary> files = new ConcurrentSkipListMap<>();
        try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
            var _ = timer.scheduleWithFixedDelay(
                    () -> downloads.forEach(ShardDownload::requestCapture),
                    0,
                    RENEWAL_INTERVAL_SECONDS,
                    TimeUnit.SECONDS);
            runOnAllShards(download -> files.putAll(download.copyFiles(outputDirectory, clusterId, limiter)), true);
        }
        ObjectNode configuration = cluster.get("configuration") instanceof ObjectNode reported ? reported : null;
        // The node's release must be able to restore the backup. Formats 1 and 2 report no format_version.
        int formatVersion = cluster.path("format_version").asInt(configuration == null ? 1 : 2);
        return new BackupManifest(
                formatVersion,
                clusterId,
                cluster.path("key_hash_seed").asText(),
                cluster.path("shard_count").asInt(),
                startedAt.toString(),
                configuration,
                files);
    }

    /** Queries the nodes in order of preference, until they have capacity for all shards. */
    private Selection selectReplicas() throws IOException, InterruptedException {
        var selector = new ReplicaSelector();
        List<String> failures = new ArrayList<>();
        long maxCutNumber = 0;
        JsonNode description = null;
        for (URI node : nodes) {
            try {
                JsonNode nodeDescription = describeNode(node);
                description = Objects.requireNonNullElse(description, nodeDescription);
                selector.addNode(node, nodeDescription);
                for (JsonNode replica : nodeDescription.path("replicas")) {
                    maxCutNumber = Math.max(maxCutNumber, replica.path("cut").asLong());
                }
                if (selector.getAssignedCount() == getGroupCount(description)) {
                    break;
                }
            } catch (IOException error) {
                failures.add(String.valueOf(error.getMessage()));
            }
        }
        Map<Integer, URI> nodesByShard = selector.finishSelection();
        if (description == null || nodesByShard.size() != getGroupCount(description)) {
            throw new IOException(
                    "a backup needs a serving replica of every shard, but the nodes have only shards=%s; failures=%s"
                            .formatted(nodesByShard.keySet(), failures));
        }
        return new Selection(description, nodesByShard, maxCutNumber);
    }

    private JsonNode describeNode(URI node) throws IOException, InterruptedException {
        try {
            return admin.callNode(
                    node, new AdminRequest("GET", "/v1/backup", ShardDownload.REQUEST_TIMEOUT), JsonNode.class);
        } catch (RefusedException refusal) {
            if (refusal.isTokenRefused()) {
                throw new IllegalArgumentException(
                        "a backup needs the operator token: " + refusal.getMessage(), refusal);
            }
            throw refusal;
        }
    }

    private static int getGroupCount(JsonNode description) {
        return new Sharding(description.path("shard_count").asInt()).getGroupCount();
    }

    /** Throws the first failure, once no step is running. */
    private void runOnAllShards(DownloadStep step, boolean interruptOnFailure)
            throws IOException, InterruptedException {
        try (ExecutorService executor = Executors.newFixedThreadPool(CONCURRENT_SHARDS)) {
            CompletionService<ShardDownload> completions = new ExecutorCompletionService<>(executor);
            List<Future<ShardDownload>> results = new ArrayList<>();
            for (ShardDownload download : downloads) {
                results.add(completions.submit(() -> {
                    step.runStep(download);
                    return download;
                }));
            }
            try {
                for (int remaining = results.size(); remaining > 0; remaining--) {
                    completions.take().get();
                }
            } catch (ExecutionException error) {
                throw error.getCause() instanceof IOException cause ? cause : new IOException(error);
            } finally {
                results.forEach(result -> result.cancel(interruptOnFailure));
            }
        }
    }

    @Override
    public void close() {
        downloads.stream().map(ShardDownload::releaseReplica).toList().forEach(CompletableFuture::join);
        admin.close();
    }
}
