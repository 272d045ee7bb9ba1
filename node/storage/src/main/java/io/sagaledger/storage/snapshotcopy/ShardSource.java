package io.sagaledger.storage.snapshotcopy;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.consensus.Generations;
import io.sagaledger.storage.checkpoint.Checkpoint;
import io.sagaledger.storage.checkpoint.CheckpointFiles;
import io.sagaledger.storage.history.DamagedPageException;
import io.sagaledger.storage.history.Pages;
import io.sagaledger.storage.history.SegmentFiles;
import io.sagaledger.storage.task.ShardContext;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Reads one shard's files for peers. Methods block, and may run on any thread. */
public record ShardSource(
        ShardContext context,
        CheckpointFiles checkpoints,
        SegmentFiles segments,
        HistoryRepair repair,
        LongSupplier historyTerm,
        LongSupplier writtenEndPage) {
    /** Returns the requested bytes, or null if this replica does not have them. */
    byte @Nullable [] readResource(SnapshotCopyMessage.Request request, long nowNanos) {
        return switch (request.resource().kind()) {
            case OFFER -> createOffer(nowNanos);
            case STATE -> readState(request, nowNanos);
            case HISTORY -> readRequestedPages(request);
            case UNRECOGNIZED -> null;
        };
    }

    /** A later generation may have abandoned this replica's pages. Those after its history are left from a failed installation. */
    private byte @Nullable [] readRequestedPages(SnapshotCopyMessage.Request request) {
        if (Generations.startsGeneration(
                historyTerm.getAsLong(), request.resource().checkpointId())) {
            return null;
        }
        long firstPage = request.position() / Pages.PAGE_BYTES;
        int pageCount = request.length() / Pages.PAGE_BYTES;
        long endPage = Math.max(
                writtenEndPage.getAsLong(), checkpoints.getMetadata().history().getEndPage());
        return firstPage + pageCount <= endPage ? readPages(firstPage, pageCount) : null;
    }

    private byte @Nullable [] createOffer(long nowNanos) {
        Checkpoint checkpoint = checkpoints.pinLatest(nowNanos);
        if (checkpoint == null) {
            return null;
        }
        ByteWriter offer = new ByteWriter();
        offer.writeLong(checkpoint.id());
        checkpoint.metadata().writeTo(offer);
        return offer.toByteArray();
    }

    private byte @Nullable [] readState(SnapshotCopyMessage.Request request, long nowNanos) {
        Checkpoint checkpoint = checkpoints.renewPin(request.resource().checkpointId(), nowNanos);
        if (checkpoint == null) {
            return null;
        }
        byte[] bytes = new byte[request.length()];
        return checkpoint.file().tryReadFully(request.position(), bytes, 0, bytes.length) ? bytes : null;
    }

    /** Returns verified pages, or null after starting the repair of a damaged one. */
    public byte @Nullable [] readPages(long firstPage, int pageCount) {
        try {
            return segments.readVerifiedPages(firstPage, pageCount);
        } catch (DamagedPageException damage) {
            context.postToWorker(() -> repair.reportDamage(damage.getPage()));
            return null;
        }
    }
}
