package io.sagaledger.storage.checkpoint;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.consensus.LogPosition;
import io.sagaledger.storage.history.ArchiveCatalog;
import io.sagaledger.storage.history.HistoryState;

/**
 * The footer of a checkpoint file.
 *
 * @param stateBytes the stored size of the state chunks, which precede the footer
 */
public record CheckpointMetadata(LogPosition position, HistoryState history, long stateBytes) {
    public static CheckpointMetadata readFrom(ByteReader reader) {
        LogPosition position = new LogPosition(reader.readVarLong(), reader.readVarLong(), reader.readVarLong());
        HistoryState history = HistoryState.readFrom(reader);
        long stateBytes = reader.readVarLong();
        if (reader.hasRemaining()) {
            history = history.withOpenBlock(reader.readBytes());
        }
        if (reader.hasRemaining()) {
            history = history.withCatalog(ArchiveCatalog.readFrom(reader));
        }
        return new CheckpointMetadata(position, history, stateBytes);
    }

    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(position.index());
        writer.writeVarLong(position.term());
        writer.writeVarLong(position.timeMillis());
        history.writeTo(writer);
        writer.writeVarLong(stateBytes);
        boolean hasCatalog = history.catalog().version() > 0;
        if (history.openBlock().length > 0 || hasCatalog) {
            writer.writeBytes(history.openBlock());
        }
        if (hasCatalog) {
            history.catalog().writeTo(writer);
        }
    }
}
