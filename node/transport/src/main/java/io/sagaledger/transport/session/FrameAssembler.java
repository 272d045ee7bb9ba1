package io.sagaledger.transport.session;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.MalformedDataException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** Turns the fragments of one lane, in any order and with any overlap, into its frames, once each and in order. */
final class FrameAssembler {
    private static final int FRAME_OVERHEAD_BYTES = 128;

    private record PartialFrame(int worker, boolean compressed, byte[] payload, RangeSet receivedOffsets) {
        boolean isComplete() {
            return payload.length == 0 || receivedOffsets.containsRange(0, payload.length);
        }
    }

    private final int laneCode;
    private final FrameConsumer consumer;
    private final Map<Long, PartialFrame> partialFrames = new HashMap<>();
    private long nextFrameNumber;
    private long bufferedBytes;

    FrameAssembler(int laneCode, FrameConsumer consumer) {
        this.laneCode = laneCode;
        this.consumer = consumer;
    }

    void readFragment(ByteReader packet) {
        long frameNumber = packet.readVarLong();
        int worker = packet.readVarInt();
        boolean compressed = packet.readBoolean();
        int frameBytes = packet.readVarInt();
        int offset = packet.readVarInt();
        int length = packet.readCount();
        int start = packet.skipBytes(length);
        if (frameBytes > SessionLimits.MAX_FRAME_BYTES || offset > frameBytes - length) {
            throw new MalformedDataException(
                    "fragment with offset=%d and length=%d does not fit frameBytes=%d, or that exceeds %d"
                            .formatted(offset, length, frameBytes, SessionLimits.MAX_FRAME_BYTES));
        }
        if (frameNumber == nextFrameNumber && length == frameBytes && partialFrames.isEmpty()) {
            nextFrameNumber++;
            deliverFrame(worker, compressed, Arrays.copyOfRange(packet.getArray(), start, start + length));
        } else if (frameNumber >= nextFrameNumber) {
            PartialFrame frame =
                    partialFrames.computeIfAbsent(frameNumber, _ -> createFrame(worker, compressed, frameBytes));
            if (frame.payload().length != frameBytes) {
                throw new MalformedDataException("frameNumber=%d has frameBytes=%d, expected %d"
                        .formatted(frameNumber, frameBytes, frame.payload().length));
            }
            System.arraycopy(packet.getArray(), start, frame.payload(), offset, length);
            frame.receivedOffsets().addRange(offset, offset + length);
            deliverCompleteFrames();
        }
    }

    private PartialFrame createFrame(int worker, boolean compressed, int frameBytes) {
        bufferedBytes += frameBytes + FRAME_OVERHEAD_BYTES;
        if (bufferedBytes > SessionLimits.MAX_REASSEMBLY_BYTES) {
            throw new MalformedDataException(
                    "bufferedBytes=%d wait for frameNumber=%d".formatted(bufferedBytes, nextFrameNumber));
        }
        return new PartialFrame(worker, compressed, new byte[frameBytes], new RangeSet());
    }

    private void deliverCompleteFrames() {
        for (PartialFrame frame = partialFrames.get(nextFrameNumber);
                frame != null && frame.isComplete();
                frame = partialFrames.get(nextFrameNumber)) {
            partialFrames.remove(nextFrameNumber++);
            bufferedBytes -= frame.payload().length + FRAME_OVERHEAD_BYTES;
            deliverFrame(frame.worker(), frame.compressed(), frame.payload());
        }
    }

    private void deliverFrame(int worker, boolean compressed, byte[] payload) {
        consumer.onFrame(laneCode, worker, compressed ? FrameCompression.decompressFrame(payload) : payload);
    }
}
