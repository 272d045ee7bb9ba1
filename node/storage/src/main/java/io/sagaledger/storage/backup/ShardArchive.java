package io.sagaledger.storage.backup;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.codec.Snapshot;
import io.sagaledger.consensus.LogPosition;
import io.sagaledger.replica.ShardExport;
import io.sagaledger.replica.ShardStore;
import io.sagaledger.storage.NodeStorage;
import io.sagaledger.storage.StorageSizes;
import io.sagaledger.storage.checkpoint.Checkpoint;
import io.sagaledger.storage.checkpoint.CheckpointFiles;
import io.sagaledger.storage.checkpoint.CheckpointMetadata;
import io.sagaledger.storage.file.Checksums;
import io.sagaledger.storage.file.ChunkReader;
import io.sagaledger.storage.file.ChunkWriter;
import io.sagaledger.storage.file.DescriptorCache;
import io.sagaledger.storage.file.Directory;
import io.sagaledger.storage.file.LocalFileSystem;
import io.sagaledger.storage.file.StorageFile;
import io.sagaledger.storage.file.StorageFileSystem;
import io.sagaledger.storage.history.ArchiveCatalog;
import io.sagaledger.storage.history.HistoryState;
import io.sagaledger.storage.history.Pages;
import io.sagaledger.storage.history.SegmentFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The files of one shard in a backup. Their checksums are those of the source cluster, so they cover the whole copy. */
public final class ShardArchive implements Closeable {
    private static final int PAGES_PER_READ = 1024;

    @FunctionalInterface
    private interface PageSink {
        void acceptPages(long firstPage, byte[] pages, int pageCount) throws IOException;
    }

    private final Path directory;
    private final int shard;
    private final Checkpoint checkpoint;

    private ShardArchive(Path directory, int shard, Checkpoint checkpoint) {
        this.directory = directory;
        this.shard = shard;
        this.checkpoint = checkpoint;
    }

    public static String getFileName(int shard, ShardExport.Part part) {
        return NodeStorage.getShardPath(shard) + "." + part.getFileName();
    }

    public static ShardArchive open(Path directory, String sourceClusterId, int shard) throws IOException {
        Path path = directory.resolve(getFileName(shard, ShardExport.Part.CHECKPOINT));
        StorageFile file = LocalFileSystem.openReadOnly(path);
        try {
            long salt = Directory.computeSalt(NodeStorage.getShardPath(shard), sourceClusterId);
            Checkpoint checkpoint = Checkpoint.open(0, file, salt);
            checkpoint.verifyChunks();
            return new ShardArchive(directory, shard, checkpoint);
        } catch (IOException | MalformedDataException error) {
            file.close();
            throw new IOException("backup file=%s is damaged: %s".formatted(path, error.getMessage()), error);
        }
    }

    public LogPosition getPosition() {
        return checkpoint.metadata().position();
    }

    public HistoryState getHistory() {
        return checkpoint.metadata().history();
    }

    public long getHistoryEndOffset() {
        return checkpoint.metadata().history().getEndOffset();
    }

    /** Returns the time from the end of the oldest complete history file to the cut, or 0 if there is no such file. */
    public long getOldestFileAgeMillis() {
        // Without its catalog, the history omits the end of the archive's last expired segment.
        List<HistoryState.SegmentEnd> segmentEnds = getHistory()
                .withCatalog(ArchiveCatalog.EMPTY)
                .dropPagesBefore(getHistory().firstPage())
                .segmentEnds();
        return segmentEnds.isEmpty()
                ? 0
                : getPosition().timeMillis() - segmentEnds.getFirst().timeMillis();
    }

    public <T> T restoreState(ShardStore.Restorer<T> restorer) {
        return checkpoint.restoreState(restorer);
    }

    /** Returns the stored state without decoding it. */
    public Snapshot getSnapshot() {
        return chunkSink -> {
            ByteWriter copy = new ByteWriter();
            for (ChunkReader chunks = checkpoint.openChunks(); chunks.hasChunk(); copy.clear()) {
                ByteReader chunk = chunks.readChunk();
                copy.writeRaw(chunk.getArray(), chunk.getPosition(), chunk.getRemaining());
                chunkSink.accept(copy);
            }
        };
    }

    public void verifyHistory() throws IOException {
        readHistory((_, _, _) -> {});
    }

    /** Durably creates a replica with these history pages, {@code snapshot} and {@code catalog}. Its node builds the key index at the first start. */
    public void writeReplica(
            StorageFileSystem fileSystem,
            String clusterId,
            LogPosition position,
            Snapshot snapshot,
            ArchiveCatalog catalog)
            throws IOException {
        StorageSizes sizes = StorageSizes.DEFAULT;
        HistoryState history = getHistory().withCatalog(catalog);
        try (Directory target = Directory.open(fileSystem, NodeStorage.getShardPath(shard), clusterId)) {
            SegmentFiles segments =
                    SegmentFiles.open(target, new DescriptorCache(sizes.cachedDescriptorCount()), sizes, history);
            readHistory((firstPage, pages, pageCount) -> {
                for (int index = 0; index < pageCount; index++) {
                    Checksums.putTrailer(
                            target.getSalt() + firstPage + index, pages, index * Pages.PAGE_BYTES, Pages.PAGE_BYTES);
                }
                segments.writePages(firstPage, pages, 0, pageCount);
            });
            segments.syncPages();

            ChunkWriter chunks = new ChunkWriter(
                    target.createFile(CheckpointFiles.FILE_NAME), target.getSalt(), 0, sizes.syncIntervalBytes());
            chunks.writeSnapshot(snapshot);
            ByteWriter footer = new ByteWriter();
            new CheckpointMetadata(position, history, chunks.getPosition()).writeTo(footer);
            chunks.writeFooter(footer);
            target.syncEntries();
        }
    }

    private void readHistory(PageSink sink) throws IOException {
        HistoryState history = checkpoint.metadata().history();
        Path path = directory.resolve(getFileName(shard, ShardExport.Part.HISTORY));
        try (StorageFile file = LocalFileSystem.openReadOnly(path)) {
            for (long page = history.firstPage(); page < history.getEndPage(); page += PAGES_PER_READ) {
                int pageCount = (int) Math.min(PAGES_PER_READ, history.getEndPage() - page);
                byte[] pages = new byte[pageCount * Pages.PAGE_BYTES];
                int readBytes = file.read((page - history.firstPage()) * Pages.PAGE_BYTES, pages, 0, pages.length);
                for (int index = 0; index < pageCount; index++) {
                    if (index >= readBytes / Pages.PAGE_BYTES
                            || !Checksums.hasValidTrailer(
                                    checkpoint.salt() + page + index,
                                    pages,
                                    index * Pages.PAGE_BYTES,
                                    Pages.PAGE_BYTES)) {
                        throw new IOException("backup file=%s is damaged at page=%d".formatted(path, page + index));
                    }
                }
                sink.acceptPages(page, pages, pageCount);
            }
        }
    }

    @Override
    public void close() throws IOException {
        checkpoint.file().close();
    }
}
