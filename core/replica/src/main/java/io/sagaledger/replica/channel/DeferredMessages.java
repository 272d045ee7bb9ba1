package io.sagaledger.replica.channel;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Channel messages that a replica has received and not yet sorted into its inboxes. Nearly all of them are applied from the log
 * before they leave this queue, and then cost no random memory access.
 */
final class DeferredMessages {
    private record Segment(long startNanos, ByteWriter messages) {}

    private static final long SEGMENT_NANOS = 20_000_000;

    private final ArrayDeque<Segment> segments = new ArrayDeque<>();

    /** Copies the remaining bytes of {@code message}, an encoded {@link ChannelMessage}. */
    void add(ByteReader message, long nowNanos) {
        Segment last = segments.peekLast();
        if (last == null || nowNanos - last.startNanos() > SEGMENT_NANOS) {
            last = new Segment(
                    nowNanos,
                    last == null
                            ? new ByteWriter()
                            : new ByteWriter(last.messages().size() * 5 / 4));
            segments.add(last);
        }
        last.messages().writeRaw(message.getArray(), message.getPosition(), message.getRemaining());
    }

    /** Removes, in order, the messages that arrived up to about {@code timeNanos}, and passes on the unapplied ones. */
    void drainUpTo(long timeNanos, ChannelState channels, Consumer<ChannelMessage> consumer) {
        while (!segments.isEmpty() && segments.element().startNanos() <= timeNanos) {
            ByteWriter messages = segments.remove().messages();
            ByteReader reader = new ByteReader(messages.getArray(), 0, messages.size());
            while (reader.hasRemaining()) {
                int source = reader.readVarInt();
                long sequence = reader.readVarLong();
                if (sequence > channels.getAppliedSequence(source)) {
                    consumer.accept(new ChannelMessage(source, sequence, reader.readSlice()));
                } else {
                    reader.skipBytes(reader.readVarInt());
                }
            }
        }
    }
}
