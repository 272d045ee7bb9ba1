package io.sagaledger.consensus;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything that one node sends to another in one flush, or a heartbeat, which has no envelopes and may overtake other frames.
 *
 * @param id identifies this frame
 * @param echo the id of the newest frame received from the destination, with the summary version that is cached
 * @param echoDelayNanos the time between receiving that frame and sending this one
 * @param summaries of all groups that the two nodes share; null once the destination has echoed their version
 */
record Frame(
        FrameId id,
        FrameId echo,
        long echoDelayNanos,
        long wallMillis,
        @Nullable Heartbeat heartbeat,
        @Nullable List<ReplicaSummary> summaries,
        List<Envelope> envelopes) {
    private static final int FORMAT_VERSION = 2;

    static Frame decode(byte[] bytes) {
        var reader = new ByteReader(bytes);
        int version = reader.readByte();
        if (version != FORMAT_VERSION) {
            throw new MalformedDataException("frame version=%d, expected %d".formatted(version, FORMAT_VERSION));
        }
        var frame = new Frame(
                FrameId.readFrom(reader),
                FrameId.readFrom(reader),
                Fields.readCounter(reader),
                reader.readVarLong(),
                reader.readNullable(Heartbeat::readFrom),
                reader.readBoolean() ? reader.readList(ReplicaSummary::readFrom) : null,
                reader.readList(Envelope::readFrom));
        if (reader.hasRemaining()) {
            throw new MalformedDataException("frame has trailingBytes=" + reader.getRemaining());
        }
        return frame;
    }

    /** Encodes the frame, overwriting {@code buffer}. */
    byte[] encode(ByteWriter buffer) {
        buffer.clear();
        buffer.writeByte(FORMAT_VERSION);
        id.writeTo(buffer);
        echo.writeTo(buffer);
        buffer.writeVarLong(echoDelayNanos);
        buffer.writeVarLong(wallMillis);
        buffer.writeNullable(heartbeat, Heartbeat::writeTo);
        buffer.writeBoolean(summaries != null);
        if (summaries != null) {
            buffer.writeList(summaries, ReplicaSummary::writeTo);
        }
        buffer.writeList(envelopes, Envelope::writeTo);
        return buffer.toByteArray();
    }
}
