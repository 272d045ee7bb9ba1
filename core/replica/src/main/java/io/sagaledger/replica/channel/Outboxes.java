package io.sagaledger.replica.channel;

import static io.sagaledger.replica.channel.ChannelCounters.LAST_SEQUENCE;
import static io.sagaledger.replica.channel.ChannelCounters.TRIMMED_SEQUENCE;

import com.carrotsearch.hppc.IntObjectHashMap;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.LittleEndian;
import java.util.Arrays;

/**
 * The unacknowledged messages of a shard, by destination.
 *
 * <p>Nearly every message is acknowledged without being read again. Messages therefore go to one sequential buffer, which drops the
 * acknowledged ones when it is full. They move to a queue of their destination only when a queue is read, a message is large or the buffer cannot grow.
 */
public final class Outboxes {
    private static final int MIN_BUFFER_BYTES = 1 << 10;

    /** Above half of this, which holds two seconds of messages at 10,000 messages/s per shard, the messages move to queues. */
    private static final int MAX_BUFFER_BYTES = 2 << 20;

    /** A record is the destination, the length, the sequence and the message. */
    private static final int LENGTH_OFFSET = 4;

    private static final int SEQUENCE_OFFSET = 8;
    private static final int HEADER_BYTES = 16;

    private final ChannelCounters counters;

    /** The messages that precede those in the buffer, for the destinations that have some. */
    private final IntObjectHashMap<MessageQueue> queues = new IntObjectHashMap<>();

    private byte[] buffer = new byte[0];
    private int endOffset;

    Outboxes(ChannelCounters counters) {
        this.counters = counters;
    }

    public long getLastSequence(int destination) {
        return counters.get(destination, LAST_SEQUENCE);
    }

    public long getTrimmedSequence(int destination) {
        return counters.get(destination, TRIMMED_SEQUENCE);
    }

    void appendMessage(int destination, ByteWriter message) {
        if (message.size() >= LargePayloads.MIN_BYTES) {
            moveToQueues();
            getOrCreateQueue(destination).add(new ByteReader(message.getArray(), 0, message.size()));
            counters.incrementAndGet(destination, LAST_SEQUENCE);
            return;
        }
        int recordBytes = HEADER_BYTES + message.size();
        if (recordBytes > buffer.length - endOffset) {
            reclaimBuffer(recordBytes);
        }
        LittleEndian.putInt(buffer, endOffset, destination);
        LittleEndian.putInt(buffer, endOffset + LENGTH_OFFSET, message.size());
        LittleEndian.putLong(buffer, endOffset + SEQUENCE_OFFSET, counters.incrementAndGet(destination, LAST_SEQUENCE));
        System.arraycopy(message.getArray(), 0, buffer, endOffset + HEADER_BYTES, message.size());
        endOffset += recordBytes;
    }

    /** Drops the messages up to {@code sequence}, which may be past the last. */
    void trimThrough(int destination, long sequence) {
        if (sequence <= getTrimmedSequence(destination)) {
            return;
        }
        counters.set(destination, TRIMMED_SEQUENCE, sequence);
        counters.set(destination, LAST_SEQUENCE, Math.max(getLastSequence(destination), sequence));
        MessageQueue queue = queues.isEmpty() ? null : queues.get(destination);
        if (queue != null) {
            queue.trimThrough(sequence);
            if (queue.size() == 0) {
                queues.remove(destination);
            }
        }
    }

    /** Returns the retained messages to {@code destination}, for reading until the next change. */
    public MessageQueue loadQueue(int destination) {
        moveToQueues();
        MessageQueue queue = queues.get(destination);
        return queue != null ? queue : createQueue(destination);
    }

    /** Sets the messages of a destination that has none. */
    void restoreQueue(int destination, MessageQueue queue) {
        counters.set(destination, TRIMMED_SEQUENCE, queue.getTrimmedSequence());
        counters.set(destination, LAST_SEQUENCE, queue.getLastSequence());
        if (queue.size() > 0) {
            queues.put(destination, queue);
        }
    }

    /** Returns a copy that uses {@code copiedCounters}. */
    Outboxes copy(ChannelCounters copiedCounters) {
        var copy = new Outboxes(copiedCounters);
        for (var cursor : queues) {
            copy.queues.put(cursor.key, cursor.value.copy());
        }
        copy.buffer = Arrays.copyOf(buffer, endOffset);
        copy.endOffset = endOffset;
        return copy;
    }

    /** Leaves at least half of the buffer free, so an append takes amortized constant time. */
    private void reclaimBuffer(int additionalBytes) {
        int keptBytes = 0;
        for (int offset = 0, recordBytes; offset < endOffset; offset += recordBytes) {
            recordBytes = HEADER_BYTES + getLength(offset);
            if (isRetained(offset)) {
                System.arraycopy(buffer, offset, buffer, keptBytes, recordBytes);
                keptBytes += recordBytes;
            }
        }
        endOffset = keptBytes;
        if (2 * keptBytes > MAX_BUFFER_BYTES) {
            moveToQueues();
        }
        int requiredBytes = 2 * (endOffset + additionalBytes);
        if (requiredBytes > buffer.length || buffer.length > Math.max(MIN_BUFFER_BYTES, 8 * requiredBytes)) {
            buffer = Arrays.copyOf(buffer, Math.max(MIN_BUFFER_BYTES, 3 * requiredBytes / 2));
        }
    }

    private void moveToQueues() {
        for (int offset = 0; offset < endOffset; offset += HEADER_BYTES + getLength(offset)) {
            if (isRetained(offset)) {
                getOrCreateQueue(LittleEndian.getInt(buffer, offset))
                        .add(new ByteReader(buffer, offset + HEADER_BYTES, getLength(offset)));
            }
        }
        endOffset = 0;
    }

    private int getLength(int offset) {
        return LittleEndian.getInt(buffer, offset + LENGTH_OFFSET);
    }

    private boolean isRetained(int offset) {
        return LittleEndian.getLong(buffer, offset + SEQUENCE_OFFSET)
                > getTrimmedSequence(LittleEndian.getInt(buffer, offset));
    }

    private MessageQueue getOrCreateQueue(int destination) {
        MessageQueue queue = queues.get(destination);
        if (queue == null) {
            queue = createQueue(destination);
            queues.put(destination, queue);
        }
        return queue;
    }

    private MessageQueue createQueue(int destination) {
        var queue = new MessageQueue();
        queue.trimThrough(getTrimmedSequence(destination));
        return queue;
    }
}
