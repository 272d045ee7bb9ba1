package io.sagaledger.server.backup.continuous;

import io.sagaledger.archive.BlockInputStream;
import io.sagaledger.consensus.ConsensusNode;
import io.sagaledger.consensus.LogEntry;
import io.sagaledger.replica.ShardExport;
import io.sagaledger.replica.cut.BackupPosition;
import io.sagaledger.replica.host.ShardHost;
import io.sagaledger.server.backup.BlockingTasks;
import io.sagaledger.server.thread.Mailbox;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Reaches a replica through the mailboxes of its threads. */
final class QueuedReplicaAccess implements ReplicaAccess {
    /** A replica that is removed drops its callbacks. */
    private static final long TIMEOUT_SECONDS = 60;

    private final int shard;
    private final String archiveUrl;
    private final Mailbox<ShardHost> worker;
    private final Mailbox<ConsensusNode> consensus;

    QueuedReplicaAccess(int shard, String archiveUrl, Mailbox<ShardHost> worker, Mailbox<ConsensusNode> consensus) {
        this.shard = shard;
        this.archiveUrl = archiveUrl;
        this.worker = worker;
        this.consensus = consensus;
    }

    @Override
    public @Nullable BackupPosition findUploaderPosition() throws IOException {
        return awaitResult(worker.postQuery(this::findPosition)).orElse(null);
    }

    private Optional<BackupPosition> findPosition(ShardHost host) {
        return Optional.ofNullable(host.findBackupSource(shard)).map(source -> source.findUploaderPosition(archiveUrl));
    }

    @Override
    public long countCommittedBytes(long afterIndex) throws IOException {
        return awaitResult(consensus.postQuery(node -> node.countCommittedBytes(shard, afterIndex)));
    }

    @Override
    public @Nullable List<LogEntry> findCommittedEntries(long afterIndex, long maxBytes) throws IOException {
        return awaitResult(consensus.postQuery(
                        node -> Optional.ofNullable(node.findCommittedEntries(shard, afterIndex, maxBytes))))
                .orElse(null);
    }

    @Override
    public @Nullable Export createExport() throws IOException {
        CompletableFuture<Optional<QueuedExport>> result = new CompletableFuture<>();
        worker.postTask(host -> findPosition(host)
                .ifPresentOrElse(
                        position -> Objects.requireNonNull(host.findBackupSource(shard))
                                .exportState(
                                        export -> {
                                            if (!result.complete(Optional.of(new QueuedExport(position, export)))) {
                                                export.close();
                                            }
                                        },
                                        () -> result.completeExceptionally(
                                                new IOException("cannot write the state to the local disk"))),
                        () -> result.complete(Optional.empty())));
        try {
            return awaitResult(result).orElse(null);
        } catch (InterruptedIOException error) {
            var _ = result.thenAccept(export -> export.ifPresent(QueuedExport::close));
            throw error;
        }
    }

    private static <T> T awaitResult(CompletableFuture<T> result) throws IOException {
        return BlockingTasks.awaitResult(result.orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS));
    }

    private final class QueuedExport implements Export {
        private final BackupPosition position;
        private final ShardExport export;

        QueuedExport(BackupPosition position, ShardExport export) {
            this.position = position;
            this.export = export;
        }

        @Override
        public BackupPosition getPosition() {
            return position;
        }

        @Override
        public long getSizeBytes(ShardExport.Part part) {
            return export.getSizeBytes(part);
        }

        @Override
        public InputStream openRange(ShardExport.Part part, long startOffset, long endOffset) {
            return new BlockInputStream() {
                private long offset = startOffset;

                @Override
                protected @Nullable ByteBuffer readNextBlock() throws IOException {
                    if (offset == endOffset) {
                        return null;
                    }
                    byte[] block = readBlock(part, offset / ShardExport.BLOCK_BYTES);
                    int start = (int) (offset % ShardExport.BLOCK_BYTES);
                    int length = (int) Math.min(block.length - start, endOffset - offset);
                    offset += length;
                    return ByteBuffer.wrap(block, start, length);
                }
            };
        }

        private byte[] readBlock(ShardExport.Part part, long blockIndex) throws IOException {
            CompletableFuture<byte[]> block = new CompletableFuture<>();
            worker.postTask(_ -> export.readBlock(
                    part,
                    blockIndex,
                    block::complete,
                    () -> block.completeExceptionally(new IOException(
                            "block=%d of its %s is damaged".formatted(blockIndex, part.getFileName())))));
            return awaitResult(block);
        }

        @Override
        public void close() {
            worker.postTask(_ -> export.close());
        }
    }
}
