package io.sagaledger.storage.checkpoint;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.replica.ShardStore;
import io.sagaledger.replica.log.RuntimeState;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.RecordTimeReader;
import io.sagaledger.storage.file.ChunkReader;
import io.sagaledger.storage.file.ChunkWriter;
import io.sagaledger.storage.file.StorageFile;
import io.sagaledger.storage.history.HistoryState;
import io.sagaledger.storage.history.SegmentFiles;
import io.sagaledger.storage.history.TimeBounds;
import java.io.IOException;

/**
 * A complete, open checkpoint file. Damage throws {@link io.sagaledger.codec.MalformedDataException}.
 *
 * @param id identifies the file to peers during this process run
 */
public record Checkpoint(long id, StorageFile file, long salt, CheckpointMetadata metadata) {
    /** Reads the footer of {@code file}. */
    public static Checkpoint open(long id, StorageFile file, long salt) throws IOException {
        ByteReader footer = ChunkReader.readFooter(file, salt);
        long footerPosition = file.getSize() - ChunkWriter.getStoredFooterBytes(footer.getRemaining());
        CheckpointMetadata metadata = CheckpointMetadata.readFrom(footer);
        if (metadata.stateBytes() != footerPosition) {
            throw new MalformedDataException(
                    "stateBytes=%d differs from footerPosition=%d".formatted(metadata.stateBytes(), footerPosition));
        }
        return new Checkpoint(id, file, salt, metadata);
    }

    public <T> T restoreState(ShardStore.Restorer<T> restorer) {
        return restorer.restore(metadata.position(), openChunks()::readChunk);
    }

    /**
     * Returns the history with corrected segment times. A release that writes level 4 has corrected them already, and a second correction
     * could no longer tell that a deleted segment ended long before the next record.
     */
    public HistoryState readCorrectedHistory(RecordTimeReader timeReader, SegmentFiles segments) {
        ChunkReader chunks = openChunks();
        if (chunks.hasChunk() && RuntimeState.readFeatureLevel(chunks.readChunk()) >= FeatureLevel.LEVEL_4) {
            return metadata.history();
        }
        return new TimeBounds(timeReader)
                .correctSegmentEnds(
                        metadata.history(), segments, metadata.position().timeMillis());
    }

    public void verifyChunks() {
        ChunkReader chunks = openChunks();
        while (chunks.hasChunk()) {
            chunks.readChunk();
        }
    }

    public ChunkReader openChunks() {
        return new ChunkReader(file, salt, 0, metadata.stateBytes());
    }
}
