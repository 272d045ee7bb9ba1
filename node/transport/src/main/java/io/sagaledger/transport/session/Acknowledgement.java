package io.sagaledger.transport.session;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;

/**
 * The receiver's state. Each acknowledgement repeats the recent ones, so any of them may be lost.
 *
 * @param recoveredPacketCount how many packets of the session were lost and then computed from parity
 * @param clockNanos the receiver's monotonic time, at which the last packet has just arrived
 */
record Acknowledgement(RangeSet packetNumbers, long recoveredPacketCount, long clockNanos) {
    static Acknowledgement readFrom(ByteReader reader) {
        return new Acknowledgement(RangeSet.readFrom(reader), reader.readVarLong(), reader.readLong());
    }

    void writeTo(ByteWriter writer) {
        packetNumbers.writeTo(writer);
        writer.writeVarLong(recoveredPacketCount);
        writer.writeLong(clockNanos);
    }
}
