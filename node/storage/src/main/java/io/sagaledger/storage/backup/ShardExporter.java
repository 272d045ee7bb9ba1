package io.sagaledger.storage.backup;

import io.sagaledger.codec.Snapshot;
import io.sagaledger.consensus.LogPosition;
import io.sagaledger.replica.ShardExport;
import io.sagaledger.storage.file.StorageFile;
import io.sagaledger.storage.history.HistoryState;
import io.sagaledger.storage.history.Pages;
import io.sagaledger.storage.snapshotcopy.ShardSource;
import io.sagaledger.storage.task.IoTask;
import io.sagaledger.storage.task.ShardContext;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Creates the exports of one replica. Its failures end the backup and never stop the node. Belongs to the worker thread. */
public final class ShardExporter {
    private static final String TEMPORARY_NAME = "export.tmp";

    private final ShardSource source;
    private final ShardContext context;
    private int openExportCount;

    public ShardExporter(ShardSource source) {
        this.source = source;
        this.context = source.context();
    }

    public boolean hasOpenExport() {
        return openExportCount > 0;
    }

    /** The complete pages of {@code history} must be written or on the history queue. */
    public void createExport(
            LogPosition position,
            HistoryState history,
            Snapshot snapshot,
            Consumer<ShardExport> onCreated,
            Runnable onFailure) {
        openExportCount++;
        IoTask writeTask = () -> {
            try {
                ShardExport export = writeExport(position, history, snapshot);
                context.postToWorker(() -> onCreated.accept(export));
            } catch (IOException error) {
                context.reportWarning("cannot write the state for a backup: " + error);
                context.postToWorker(() -> {
                    openExportCount--;
                    onFailure.run();
                });
            }
        };
        context.submitTask(
                context.queues().history(),
                () -> context.submitTask(context.queues().checkpoints(), writeTask));
    }

    private ShardExport writeExport(LogPosition position, HistoryState history, Snapshot snapshot) throws IOException {
        StorageFile file = context.directory().createFile(TEMPORARY_NAME);
        try {
            // Without a name, the file's blocks are freed however the process ends.
            context.directory().deleteFile(TEMPORARY_NAME);
            source.checkpoints().writeFile(file, position, history, snapshot);
            return new Export(file, file.getSize(), history);
        } catch (IOException error) {
            context.directory().closeFile(file);
            throw error;
        }
    }

    private final class Export implements ShardExport {
        private final StorageFile checkpointFile;
        private final long checkpointBytes;
        private final HistoryState history;

        Export(StorageFile checkpointFile, long checkpointBytes, HistoryState history) {
            this.checkpointFile = checkpointFile;
            this.checkpointBytes = checkpointBytes;
            this.history = history;
        }

        @Override
        public long getSizeBytes(Part part) {
            return part == Part.CHECKPOINT
                    ? checkpointBytes
                    : (history.getEndPage() - history.firstPage()) * Pages.PAGE_BYTES;
        }

        @Override
        public void readBlock(Part part, long blockIndex, Consumer<byte[]> onResult, Runnable onFailure) {
            long position = blockIndex * BLOCK_BYTES;
            int length = (int) Math.min(BLOCK_BYTES, getSizeBytes(part) - position);
            context.submitTask(context.queues().uploads(), () -> {
                byte[] block =
                        part == Part.CHECKPOINT ? readCheckpoint(position, length) : readHistory(position, length);
                context.postToWorker(block == null ? onFailure : () -> onResult.accept(block));
            });
        }

        private byte @Nullable [] readCheckpoint(long position, int length) {
            byte[] block = new byte[length];
            return checkpointFile.tryReadFully(position, block, 0, length) ? block : null;
        }

        private byte @Nullable [] readHistory(long position, int length) {
            return source.readPages(history.firstPage() + position / Pages.PAGE_BYTES, length / Pages.PAGE_BYTES);
        }

        @Override
        public void close() {
            openExportCount--;
            context.submitTask(
                    context.queues().checkpoints(), () -> context.directory().closeFile(checkpointFile));
        }
    }
}
