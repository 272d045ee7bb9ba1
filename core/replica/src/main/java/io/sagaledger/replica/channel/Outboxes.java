package io.sagaledger.replica.channel;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.IntFunction;

/**
 * The unacknowledged messages of a shard, by destination.
 *
 * <p>Nearly every message is acknowledged without being read again. Messages therefore go to one sequential buffer, and move
 * to the queue of their destination only when a queue is read or the buffer is full.
 */
public final class Outboxes {
    private static final int SEGMENT_BYTES = 30 << 10;

    /** Holds about a second of messages at 10,000 messages/s per shard. An acknowledgement takes half of that. */
    private static final int MAX_SEGMENT_COUNT = 16;

    private final MessageQueue[] queues;
    private final long[] lastSequences;
    private final long[] trimmedSequences;
    private final ArrayDeque<ByteWriter> fullSegments = new ArrayDeque<>();
    private ByteWriter segment = new ByteWriter();

    public Outboxes(int groupCount, IntFunction<MessageQueue> queueFactory) {
        queues = new MessageQueue[groupCount];
        Arrays.setAll(queues, queueFactory);
        lastSequences =
                Arrays.stream(queues).mapToLong(MessageQueue::getLastSequence).toArray();
        trimmedSequences = Arrays.stream(queues)
                .mapToLong(MessageQueue::getTrimmedSequence)
                .toArray();
    }

    public long getLastSequence(int destination) {
        return lastSequences[destination];
    }

    public long getTrimmedSequence(int destination) {
        return trimmedSequences[destination];
    }

    public void appendMessage(int destination, ByteWriter message) {
        if (segment.size() >= SEGMENT_BYTES) {
            fullSegments.add(segment);
            segment = fullSegments.size() < MAX_SEGMENT_COUNT ? new ByteWriter() : fullSegments.remove();
            moveToQueues(segment);
        }
        segment.writeInt(destination);
        segment.writeLong(++lastSequences[destination]);
        segment.writeBytes(message.getArray(), 0, message.size());
    }

    public void trimThrough(int destination, long sequence) {
        trimmedSequences[destination] = Math.max(trimmedSequences[destination], sequence);
        lastSequences[destination] = Math.max(lastSequences[destination], sequence);
    }

    /** Returns the retained messages to {@code destination}, for reading until the next change. */
    public MessageQueue loadQueue(int destination) {
        while (!fullSegments.isEmpty()) {
            moveToQueues(fullSegments.remove());
        }
        moveToQueues(segment);
        return getTrimmedQueue(destination);
    }

    private void moveToQueues(ByteWriter source) {
        ByteReader reader = new ByteReader(source.getArray(), 0, source.size());
        while (reader.hasRemaining()) {
            int destination = reader.readInt();
            if (reader.readLong() > trimmedSequences[destination]) {
                getTrimmedQueue(destination).add(reader.readSlice());
            } else {
                reader.skipBytes(reader.readVarInt());
            }
        }
        source.clear();
    }

    private MessageQueue getTrimmedQueue(int destination) {
        queues[destination].trimThrough(trimmedSequences[destination]);
        return queues[destination];
    }
}
