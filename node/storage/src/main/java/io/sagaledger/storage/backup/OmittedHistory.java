package io.sagaledger.storage.backup;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.replica.ShardExport;
import io.sagaledger.storage.NodeStorage;
import io.sagaledger.storage.StorageSizes;
import io.sagaledger.storage.checkpoint.Checkpoint;
import io.sagaledger.storage.checkpoint.CheckpointMetadata;
import io.sagaledger.storage.file.ChunkWriter;
import io.sagaledger.storage.file.Directory;
import io.sagaledger.storage.file.LocalFileSystem;
import io.sagaledger.storage.file.StorageFile;
import io.sagaledger.storage.history.ArchiveBounds;
import io.sagaledger.storage.history.ArchiveCatalog;
import io.sagaledger.storage.history.HistoryState;
import io.sagaledger.storage.history.Pages;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.UnaryOperator;

/** Makes a shard's backup files refer to the archive for the oldest local pages of the source, which its history file omits. */
public final class OmittedHistory {
    private final Path directory;
    private final String clusterId;
    private final int shard;

    /** The history as the source recorded it. */
    private final HistoryState original;

    private final long firstIncludedPage;

    public OmittedHistory(Path directory, String clusterId, int shard) throws IOException {
        this.directory = directory;
        this.clusterId = clusterId;
        this.shard = shard;
        try (ShardArchive archive = ShardArchive.open(directory, clusterId, shard)) {
            original = archive.getHistory();
        }
        Path historyFile = directory.resolve(ShardArchive.getFileName(shard, ShardExport.Part.HISTORY));
        firstIncludedPage = original.getEndPage() - Files.size(historyFile) / Pages.PAGE_BYTES;
    }

    /** Returns what {@link #readCatalog} returns for the files before the replay. */
    public ArchiveCatalog getBaseCatalog() {
        return computeBaseCatalog(original, firstIncludedPage);
    }

    /** Makes the files those of a replica that can apply a log. That looks up no key, so its index need not cover the archive. */
    public void prepareReplay() throws IOException {
        ArchiveCatalog catalog = original.catalog();
        rewriteFooter(history -> history.dropPagesBefore(firstIncludedPage)
                .withCatalog(catalog.withBounds(catalog.bounds().withFirstIndexedPage(firstIncludedPage))));
    }

    /** Corrects the catalog in the files that the replay has written in place of the prepared ones. */
    public void completeReplay() throws IOException {
        boolean omitsPages = firstIncludedPage > original.firstPage();
        rewriteFooter(history -> {
            // A logged catalog can have discarded the omitted segments, to upload them again from the source's disks.
            boolean usesLoggedCatalog =
                    history.catalog().version() > original.catalog().version()
                            && (!omitsPages || history.catalog().bounds().endPage() >= firstIncludedPage);
            ArchiveCatalog catalog = usesLoggedCatalog ? history.catalog() : original.catalog();
            return history.withCatalog(releaseOnlyOmittedPages(catalog, omitsPages, firstIncludedPage));
        });
    }

    /** The replay recreates all later pages, so a restore does not need their objects even if the source has released them. */
    private static ArchiveCatalog releaseOnlyOmittedPages(
            ArchiveCatalog catalog, boolean omitsPages, long firstIncludedPage) {
        ArchiveBounds bounds = catalog.bounds();
        long releasedPage = omitsPages ? firstIncludedPage : Math.min(bounds.releasedPage(), firstIncludedPage);
        return catalog.withBounds(bounds.withFirstIndexedPage(Math.min(bounds.firstIndexedPage(), releasedPage))
                .withReleasedPage(releasedPage));
    }

    /** Reads only the footer of {@code checkpoint}, and returns its catalog with the pages that a history file of {@code historyBytes} omits as the released ones. */
    public static ArchiveCatalog readCatalog(StorageFile checkpoint, long historyBytes, String clusterId, int shard)
            throws IOException {
        long salt = Directory.computeSalt(NodeStorage.getShardPath(shard), clusterId);
        HistoryState history = Checkpoint.open(0, checkpoint, salt).metadata().history();
        return computeBaseCatalog(history, history.getEndPage() - historyBytes / Pages.PAGE_BYTES);
    }

    private static ArchiveCatalog computeBaseCatalog(HistoryState history, long firstIncludedPage) {
        return releaseOnlyOmittedPages(history.catalog(), firstIncludedPage > history.firstPage(), firstIncludedPage);
    }

    private void rewriteFooter(UnaryOperator<HistoryState> change) throws IOException {
        long salt = Directory.computeSalt(NodeStorage.getShardPath(shard), clusterId);
        try (StorageFile file =
                new LocalFileSystem(directory).openFile(ShardArchive.getFileName(shard, ShardExport.Part.CHECKPOINT))) {
            CheckpointMetadata metadata = Checkpoint.open(0, file, salt).metadata();
            ByteWriter footer = new ByteWriter();
            new CheckpointMetadata(metadata.position(), change.apply(metadata.history()), metadata.stateBytes())
                    .writeTo(footer);
            file.truncate(metadata.stateBytes());
            new ChunkWriter(file, salt, metadata.stateBytes(), StorageSizes.DEFAULT.syncIntervalBytes())
                    .writeFooter(footer);
        }
    }
}
