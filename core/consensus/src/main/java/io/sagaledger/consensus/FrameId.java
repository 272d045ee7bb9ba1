package io.sagaledger.consensus;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;

/** A process, a time on its monotonic clock that increases with every frame, and the version of its summaries. */
record FrameId(long bootNonce, long sendNanos, long summaryVersion) {
    static final FrameId NONE = new FrameId(0, 0, 0);

    static FrameId readFrom(ByteReader reader) {
        return new FrameId(reader.readLong(), Fields.readCounter(reader), Fields.readCounter(reader));
    }

    void writeTo(ByteWriter writer) {
        writer.writeLong(bootNonce);
        writer.writeVarLong(sendNanos);
        writer.writeVarLong(summaryVersion);
    }
}
