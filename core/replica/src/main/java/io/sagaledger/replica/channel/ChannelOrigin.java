package io.sagaledger.replica.channel;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;

/**
 * Converts the sequences of one shard's channels with a peer to message counts. Sequences jump at each resumption, which the two shards
 * log at different times. Counts jump only after a loss, so they are comparable while just one shard has resumed.
 *
 * @param sequence the sequence after which the shard last resumed both channels, or from level 5 the last one that it had trimmed
 * @param sentCount the count of sent messages at {@code sequence}; the outbox no longer has those
 * @param appliedCount the count of applied messages at {@code sequence}
 */
public record ChannelOrigin(long sequence, long sentCount, long appliedCount) {
    /** Each count equals its sequence. */
    static final ChannelOrigin ZERO = new ChannelOrigin(0, 0, 0);

    /** Returns the same conversion, which also says that the outbox is trimmed through {@code trimmedSequence}. */
    ChannelOrigin advanceTo(long trimmedSequence) {
        long distance = trimmedSequence - sequence;
        return new ChannelOrigin(trimmedSequence, sentCount + distance, appliedCount + distance);
    }

    static ChannelOrigin readFrom(ByteReader reader) {
        return new ChannelOrigin(reader.readVarLong(), reader.readVarLong(), reader.readVarLong());
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarLong(sequence);
        writer.writeVarLong(sentCount);
        writer.writeVarLong(appliedCount);
    }
}
