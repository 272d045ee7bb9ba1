package io.sagaledger.storage.checkpoint;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.consensus.LogPosition;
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
        return new CheckpointMetadata(
                position, reader.hasRemaining() ? history.withOpenBlock(reader.readBytes()) : history, stateBytes);
    }

    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(position.index());
        writer.writeVarLong(position.term());
        writer.writeVarLong(position.timeMillis());
        history.writeTo(writer);
        writer.writeVarLong(stateBytes);
        if (history.openBlock().length > 0) {
            writer.writeBytes(history.openBlock());
        }
    }
}
