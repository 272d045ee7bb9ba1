package io.sagaledger.replica.channel;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Channel messages with consecutive sequence numbers, starting at 1. They share one array, so a trim touches none of them. Of a large
 * message, that array has only the header.
 */
public final class MessageQueue {
    private byte[] bytes = new byte[0];
    /** A ring, by sequence, of the messages' offsets in {@code bytes}. */
    private int[] offsets = new int[2];

    /** Null until the first large message. */
    private @Nullable NavigableMap<Long, byte[]> largePayloadsBySequence;

    private int endOffset;
    private long trimmedSequence;
    private long lastSequence;

    /** Returns the sequence before the first retained message. */
    public long getTrimmedSequence() {
        return trimmedSequence;
    }

    public long getLastSequence() {
        return lastSequence;
    }

    public int size() {
        return (int) (lastSequence - trimmedSequence);
    }

    /** Returns a retained message, which is valid until the next {@link #add}. */
    public ByteReader get(long sequence) {
        byte[] payload = findLargePayload(sequence);
        if (payload == null) {
            return getInlineBytes(sequence);
        }
        ByteReader header = getInlineBytes(sequence);
        byte[] message = new byte[getByteCount(sequence)];
        System.arraycopy(bytes, header.getPosition(), message, 0, header.getRemaining());
        System.arraycopy(payload, 0, message, header.getRemaining(), payload.length);
        return new ByteReader(message);
    }

    /** Returns the size of a retained message. */
    int getByteCount(long sequence) {
        byte[] payload = findLargePayload(sequence);
        return getOffset(sequence + 1) - getOffset(sequence) + (payload == null ? 0 : payload.length);
    }

    private byte @Nullable [] findLargePayload(long sequence) {
        return largePayloadsBySequence == null ? null : largePayloadsBySequence.get(sequence);
    }

    private ByteReader getInlineBytes(long sequence) {
        int offset = getOffset(sequence);
        return new ByteReader(bytes, offset, getOffset(sequence + 1) - offset);
    }

    /** Appends the remaining bytes of {@code message} and returns their sequence. */
    public long add(ByteReader message) {
        if (message.getRemaining() < LargePayloads.MIN_BYTES) {
            return addParts(message, null);
        }
        ByteReader payload = message.duplicate();
        var _ = ChannelState.Header.readFrom(payload);
        var header = new ByteReader(
                message.getArray(), message.getPosition(), payload.getPosition() - message.getPosition());
        return addParts(header, LargePayloads.internPayload(payload));
    }

    private long addParts(ByteReader message, byte @Nullable [] largePayload) {
        int length = message.getRemaining();
        if (size() == offsets.length || length > bytes.length - endOffset) {
            compactBuffer(length);
        }
        System.arraycopy(message.getArray(), message.getPosition(), bytes, endOffset, length);
        lastSequence++;
        offsets[(int) lastSequence & (offsets.length - 1)] = endOffset;
        endOffset += length;
        if (largePayload != null) {
            if (largePayloadsBySequence == null) {
                largePayloadsBySequence = new TreeMap<>();
            }
            largePayloadsBySequence.put(lastSequence, largePayload);
        }
        return lastSequence;
    }

    /** Drops the messages up to {@code sequence}, which may be past the last. */
    public void trimThrough(long sequence) {
        trimmedSequence = Math.max(trimmedSequence, sequence);
        lastSequence = Math.max(lastSequence, sequence);
        if (largePayloadsBySequence != null) {
            largePayloadsBySequence.headMap(sequence, true).clear();
        }
    }

    public MessageQueue copy() {
        MessageQueue copy = new MessageQueue();
        copy.trimThrough(trimmedSequence);
        for (long sequence = trimmedSequence + 1; sequence <= lastSequence; sequence++) {
            copy.addParts(getInlineBytes(sequence), findLargePayload(sequence));
        }
        return copy;
    }

    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(trimmedSequence);
        writer.writeVarLong(size());
        for (long sequence = trimmedSequence + 1; sequence <= lastSequence; sequence++) {
            writeContent(writer, sequence);
        }
    }

    public static MessageQueue readFrom(ByteReader reader) {
        MessageQueue queue = new MessageQueue();
        queue.trimThrough(reader.readVarLong());
        reader.readList(ByteReader::readSlice).forEach(queue::add);
        return queue;
    }

    private void writeContent(ByteWriter writer, long sequence) {
        ByteReader message = get(sequence);
        writer.writeBytes(message.getArray(), message.getPosition(), message.getRemaining());
    }

    private int getOffset(long sequence) {
        return sequence > lastSequence ? endOffset : offsets[(int) sequence & (offsets.length - 1)];
    }

    /** Moves the retained messages to offset 0 and leaves at least half of the array free, so an append takes amortized constant time. */
    private void compactBuffer(int additionalBytes) {
        int startOffset = getOffset(trimmedSequence + 1);
        int[] newOffsets = size() == offsets.length ? new int[2 * offsets.length] : offsets;
        for (long sequence = trimmedSequence + 1; sequence <= lastSequence; sequence++) {
            newOffsets[(int) sequence & (newOffsets.length - 1)] = getOffset(sequence) - startOffset;
        }
        offsets = newOffsets;
        endOffset -= startOffset;
        int requiredBytes = 2 * (endOffset + additionalBytes);
        byte[] newBytes = requiredBytes > bytes.length ? new byte[requiredBytes] : bytes;
        System.arraycopy(bytes, startOffset, newBytes, 0, endOffset);
        bytes = newBytes;
    }
}
