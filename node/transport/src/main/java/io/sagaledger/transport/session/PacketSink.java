package io.sagaledger.transport.session;

import io.sagaledger.codec.ByteWriter;

/** Transmits the packets of one end of a session. */
public interface PacketSink {
    /** Copies {@code packet}, whose buffer the caller reuses. */
    void sendPacket(Carrier carrier, ByteWriter packet);

    /** Returns false while the stream's write buffer is full. */
    boolean isStreamWritable();
}
