package io.sagaledger.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import io.sagaledger.replica.ShardExport;
import io.sagaledger.server.backup.BackupManifest;
import io.sagaledger.storage.backup.ShardArchive;
import java.io.FileOutputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** The backup of one shard from one replica. Thread-safe. */
final class ShardDownload {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration CAPTURE_TIMEOUT = Duration.ofMinutes(2);

    private final BackupApi api;
    private final int shard;
    private final URI url;
    private final AtomicBoolean registered = new AtomicBoolean();

    ShardDownload(BackupApi api, URI node, int shard, long cutNumber) {
        this.api = api;
        this.shard = shard;
        this.url = node.resolve("/v1/backup/" + cutNumber + "/" + shard);
    }

    void registerBackup() throws IOException, InterruptedException {
        api.requestBytes("PUT", url);
        registered.set(true);
    }

    /** Requests the cut, which also restarts the replica's idle timeout. A failure shows in {@link #copyFiles}. */
    void requestCapture() {
        if (registered.get()) {
            var _ = api.sendRequest("POST", getCaptureUrl());
        }
    }

    /** Copies, syncs and verifies the shard's files, and returns their summaries by name. */
    Map<String, BackupManifest.FileSummary> copyFiles(Path outputDirectory, String clusterId, RateLimiter limiter)
            throws IOException, InterruptedException {
        JsonNode capture = waitForCapture();
        Map<String, BackupManifest.FileSummary> summaries = new TreeMap<>();
        for (ShardExport.Part part : ShardExport.Part.values()) {
            String name = ShardArchive.getFileName(shard, part);
            Path file = outputDirectory.resolve(name);
            copyPart(part, capture.path(part.getFileName() + "_bytes").asLong(), file, limiter);
            summaries.put(name, BackupManifest.FileSummary.computeFor(file));
        }
        releaseReplica().join();
        try (ShardArchive archive = ShardArchive.open(outputDirectory, clusterId, shard)) {
            archive.verifyHistory();
        }
        return summaries;
    }

    /** The result never fails: a replica that misses the request releases the backup at its idle timeout. */
    CompletableFuture<Boolean> releaseReplica() {
        return registered.getAndSet(false)
                ? api.sendRequest("DELETE", url).handle((_, failure) -> failure == null)
                : CompletableFuture.completedFuture(true);
    }

    private JsonNode waitForCapture() throws IOException, InterruptedException {
        Instant deadline = Instant.now().plus(CAPTURE_TIMEOUT);
        while (Instant.now().isBefore(deadline)) {
            JsonNode capture = api.requestJson("POST", getCaptureUrl());
            if (capture.path("captured").asBoolean()) {
                return capture;
            }
            Thread.sleep(POLL_INTERVAL);
        }
        throw new IOException("%s was not captured within %d s".formatted(url, CAPTURE_TIMEOUT.toSeconds()));
    }

    private void copyPart(ShardExport.Part part, long sizeBytes, Path file, RateLimiter limiter)
            throws IOException, InterruptedException {
        try (FileOutputStream output = new FileOutputStream(file.toFile())) {
            for (long position = 0; position < sizeBytes; position += ShardExport.BLOCK_BYTES) {
                limiter.acquireBytes((int) Math.min(ShardExport.BLOCK_BYTES, sizeBytes - position));
                long blockIndex = position / ShardExport.BLOCK_BYTES;
                output.write(api.requestBytes("GET", URI.create(url + "/" + part.getFileName() + "/" + blockIndex)));
            }
            output.getFD().sync();
        }
    }

    private URI getCaptureUrl() {
        return URI.create(url + "/capture");
    }
}
