package io.sagaledger.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import io.sagaledger.client.admin.AdminClient;
import io.sagaledger.client.admin.AdminRequest;
import io.sagaledger.replica.ShardExport;
import io.sagaledger.server.backup.BackupManifest;
import io.sagaledger.storage.backup.ShardArchive;
import io.sagaledger.storage.file.OwnerOnly;
import java.io.FileOutputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** The backup of one shard from one replica. Thread-safe. */
final class ShardDownload {
    static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(15);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration CAPTURE_TIMEOUT = Duration.ofMinutes(2);

    private final AdminClient admin;
    private final int shard;
    private final URI node;
    private final String path;
    private final AtomicBoolean registered = new AtomicBoolean();

    ShardDownload(AdminClient admin, URI node, int shard, long cutNumber) {
        this.admin = admin;
        this.shard = shard;
        this.node = node;
        this.path = "/v1/backup/" + cutNumber + "/" + shard;
    }

    void registerBackup() throws IOException, InterruptedException {
        admin.requestBytes(node, createRequest("PUT", ""));
        registered.set(true);
    }

    /** Requests the cut, which also restarts the replica's idle timeout. A failure shows in {@link #copyFiles}. */
    void requestCapture() {
        if (registered.get()) {
            var _ = sendInBackground("POST", "/capture");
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
        return registered.getAndSet(false) ? sendInBackground("DELETE", "") : CompletableFuture.completedFuture(true);
    }

    private JsonNode waitForCapture() throws IOException, InterruptedException {
        Instant deadline = Instant.now().plus(CAPTURE_TIMEOUT);
        while (Instant.now().isBefore(deadline)) {
            JsonNode capture = admin.callNode(node, createRequest("POST", "/capture"), JsonNode.class);
            if (capture.path("captured").asBoolean()) {
                return capture;
            }
            Thread.sleep(POLL_INTERVAL);
        }
        throw new IOException(
                "shard=%d was not captured by node=%s within %d s".formatted(shard, node, CAPTURE_TIMEOUT.toSeconds()));
    }

    private void copyPart(ShardExport.Part part, long sizeBytes, Path file, RateLimiter limiter)
            throws IOException, InterruptedException {
        Files.deleteIfExists(file);
        Files.createFile(file, OwnerOnly.FILE);
        try (FileOutputStream output = new FileOutputStream(file.toFile())) {
            for (long position = 0; position < sizeBytes; position += ShardExport.BLOCK_BYTES) {
                limiter.acquireBytes((int) Math.min(ShardExport.BLOCK_BYTES, sizeBytes - position));
                long blockIndex = position / ShardExport.BLOCK_BYTES;
                output.write(
                        admin.requestBytes(node, createRequest("GET", "/" + part.getFileName() + "/" + blockIndex)));
            }
            output.getFD().sync();
        }
    }

    /** The result tells whether the request succeeded. */
    private CompletableFuture<Boolean> sendInBackground(String method, String subpath) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        admin.requestBytes(node, createRequest(method, subpath));
                        return true;
                    } catch (IOException | InterruptedException _) {
                        return false;
                    }
                },
                Thread::startVirtualThread);
    }

    private AdminRequest createRequest(String method, String subpath) {
        return new AdminRequest(method, path + subpath, REQUEST_TIMEOUT);
    }
}
