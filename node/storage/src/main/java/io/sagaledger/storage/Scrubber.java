package io.sagaledger.storage;

import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.storage.checkpoint.Checkpoint;
import io.sagaledger.storage.file.ChunkReader;
import io.sagaledger.storage.history.Pages;
import io.sagaledger.storage.snapshotcopy.ShardSource;
import io.sagaledger.storage.task.ShardContext;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Rereads a replica's checkpoint and history in small steps, so that damage to rarely read data is repaired while other copies
 * exist. The steps run on one serial queue, which owns the progress fields.
 */
final class Scrubber {
    private final ShardSource source;
    private final ShardContext context;
    private final AtomicBoolean stepQueued = new AtomicBoolean();
    private volatile @Nullable Checkpoint damagedCheckpoint;
    private @Nullable Pass pass;
    private long stepsUntilPass;

    Scrubber(ShardSource source) {
        this.source = source;
        this.context = source.context();
        stepsUntilPass = context.sizes().scrubPauseSeconds();
    }

    boolean isCheckpointDamaged() {
        Checkpoint damaged = damagedCheckpoint;
        return damaged != null && isLatest(damaged);
    }

    /** Queues the next step unless the previous one is unfinished. Call it once per second, from any thread. */
    void queueStep() {
        if (stepQueued.compareAndSet(false, true)) {
            context.submitTask(context.queues().uploads(), () -> {
                runStep();
                stepQueued.set(false);
            });
        }
    }

    private void runStep() {
        Checkpoint latest = source.checkpoints().getLatest();
        if (latest == null) {
            return;
        }
        if (pass == null && --stepsUntilPass <= 0) {
            pass = new Pass(latest);
        }
        if (pass != null
                && !pass.verifyNextChunks()
                && !pass.verifyNextPages(latest.metadata().history().firstPage())) {
            pass = null;
            stepsUntilPass = context.sizes().scrubPauseSeconds();
        }
    }

    private boolean isLatest(Checkpoint checkpoint) {
        return checkpoint.equals(source.checkpoints().getLatest());
    }

    /** One traversal of a checkpoint and the history that it includes. */
    private final class Pass {
        private final Checkpoint checkpoint;
        private final ChunkReader chunks;
        private long nextPage;

        Pass(Checkpoint checkpoint) {
            this.checkpoint = checkpoint;
            this.chunks = checkpoint.openChunks();
        }

        /** Returns false if nothing of the checkpoint was left to verify. */
        boolean verifyNextChunks() {
            if (!chunks.hasChunk() || !isLatest(checkpoint) || isCheckpointDamaged()) {
                return false;
            }
            try {
                long readBytes = 0;
                while (chunks.hasChunk() && readBytes < context.sizes().scrubBytesPerSecond()) {
                    readBytes += chunks.readChunk().getRemaining();
                }
                if (!chunks.hasChunk()) {
                    ChunkReader.readFooter(checkpoint.file(), checkpoint.salt());
                }
            } catch (IOException | MalformedDataException damage) {
                // A checkpoint that was replaced during the read is closed, not damaged.
                if (isLatest(checkpoint)) {
                    context.reportWarning("replacing the damaged checkpoint: " + damage.getMessage());
                    damagedCheckpoint = checkpoint;
                }
            }
            return true;
        }

        /** Returns false if no retained page was left to verify. */
        boolean verifyNextPages(long firstRetainedPage) {
            long startPage = Math.max(nextPage, firstRetainedPage);
            int pageCount = Math.clamp(
                    checkpoint.metadata().history().getEndPage() - startPage,
                    0,
                    Math.ceilDiv(context.sizes().scrubBytesPerSecond(), Pages.PAGE_BYTES));
            for (long page : source.segments().findDamagedRanges(startPage, pageCount)) {
                context.postToWorker(() -> source.repair().reportDamage(page));
            }
            nextPage = startPage + pageCount;
            return pageCount > 0;
        }
    }
}
