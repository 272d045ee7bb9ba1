package io.sagaledger.consensus;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything that one node sends to another in one flush. Without summaries and envelopes it is a heartbeat.
 *
 * @param stamp identifies this frame
 * @param echo the stamp of the newest frame received from the destination, with the summary version that is cached
 * @param echoDelayNanos the time between receiving that frame and sending this one
 * @param summaries of all groups that the two nodes share; null once the destination has echoed their version
 */
record Frame(
        Stamp stamp,
        Stamp echo,
        long echoDelayNanos,
        long wallMillis,
        @Nullable List<ReplicaSummary> summaries,
        List<Envelope> envelopes) {
    private static final int FORMAT_VERSION = 1;

    /** A process, a time on its monotonic clock that increases with every frame, and the version of its summaries. */
    record Stamp(long bootNonce, long sendNanos, long summaryVersion) {
        static final Stamp NONE = new Stamp(0, 0, 0);

        static Stamp readFrom(ByteReader reader) {
            return new Stamp(reader.readLong(), Fields.readCounter(reader), Fields.readCounter(reader));
        }

        void writeTo(ByteWriter writer) {
            writer.writeLong(bootNonce);
            writer.writeVarLong(sendNanos);
            writer.writeVarLong(summaryVersion);
        }
    }

    static Frame decode(byte[] bytes) {
        var reader = new ByteReader(bytes);
        int version = reader.readByte();
        if (version != FORMAT_VERSION) {
            throw new MalformedDataException("frame version=%d, expected %d".formatted(version, FORMAT_VERSION));
        }
        var frame = new Frame(
                Stamp.readFrom(reader),
                Stamp.readFrom(reader),
                Fields.readCounter(reader),
                reader.readVarLong(),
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
        stamp.writeTo(buffer);
        echo.writeTo(buffer);
        buffer.writeVarLong(echoDelayNanos);
        buffer.writeVarLong(wallMillis);
        buffer.writeBoolean(summaries != null);
        if (summaries != null) {
            buffer.writeList(summaries, ReplicaSummary::writeTo);
        }
        buffer.writeList(envelopes, Envelope::writeTo);
        return buffer.toByteArray();
    }
}
