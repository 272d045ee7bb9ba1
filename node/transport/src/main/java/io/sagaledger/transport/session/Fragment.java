package io.sagaledger.transport.session;

import io.sagaledger.codec.ByteWriter;

/**
 * A range of a frame's payload, which is the unit of retransmission.
 *
 * @param frameNumber counts the frames of the lane from 0
 */
@SuppressWarnings("ArrayRecordComponent") // Fragments share the frame's payload, and are never compared.
record Fragment(
        int laneCode, long frameNumber, int worker, boolean compressed, byte[] payload, int offset, int length) {
    static final int MAX_HEADER_BYTES = 29;

    Fragment getHead(int byteCount) {
        return new Fragment(laneCode, frameNumber, worker, compressed, payload, offset, byteCount);
    }

    Fragment getTail(int skippedBytes) {
        return new Fragment(
                laneCode, frameNumber, worker, compressed, payload, offset + skippedBytes, length - skippedBytes);
    }

    /** {@link FrameAssembler#readFragment} reads what follows the lane's code. */
    void writeTo(ByteWriter packet) {
        packet.writeByte(laneCode);
        packet.writeVarLong(frameNumber);
        packet.writeVarLong(worker);
        packet.writeBoolean(compressed);
        packet.writeVarLong(payload.length);
        packet.writeVarLong(offset);
        packet.writeBytes(payload, offset, length);
    }
}
