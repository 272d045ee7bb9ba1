package io.sagaledger.storage.checkpoint;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.replica.ShardStore;
import io.sagaledger.storage.file.ChunkReader;
import io.sagaledger.storage.file.ChunkWriter;
import io.sagaledger.storage.file.StorageFile;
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
