package io.sagaledger.replica.channel;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;

/**
 * Where one shard suspended its channels with a peer, after either of them started a generation.
 *
 * @param peerGeneration the peer's newest generation that the shard knows
 * @param divergenceMillis the log time after which one of the two may have lost its entries
 */
public record ChannelPosition(long generation, long peerGeneration, Mark sent, Mark applied, long divergenceMillis) {
    static final ChannelPosition INITIAL = new ChannelPosition(0, 0, new Mark(0, 0), new Mark(0, 0), 0);

    /** More messages than an abandoned generation can have sent. */
    private static final long SEQUENCE_JUMP = 1L << 32;

    /** The last message of a channel. A recovery can commit entries that a lost epoch had replaced, so the sequence does not identify it. */
    public record Mark(long sequence, long epoch) {
        static Mark readFrom(ByteReader reader) {
            return new Mark(reader.readVarLong(), reader.readVarLong());
        }

        void writeTo(ByteWriter writer) {
            writer.writeVarLong(sequence);
            writer.writeVarLong(epoch);
        }

        boolean exceeds(Mark other) {
            return sequence > other.sequence || epoch > other.epoch;
        }
    }

    public static ChannelPosition readFrom(ByteReader reader) {
        return new ChannelPosition(
                reader.readVarLong(),
                reader.readVarLong(),
                Mark.readFrom(reader),
                Mark.readFrom(reader),
                reader.readVarLong());
    }

    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(generation);
        writer.writeVarLong(peerGeneration);
        sent.writeTo(writer);
        applied.writeTo(writer);
        writer.writeVarLong(divergenceMillis);
    }

    /** Returns whether both shards suspended for the same two generations. */
    public boolean matchesGenerations(ChannelPosition peer) {
        return generation == peer.peerGeneration && peerGeneration == peer.generation;
    }

    /**
     * Returns whether one shard applied a message that the other no longer knows. That includes a shard that forgot messages which its
     * peer has trimmed, because it then also forgot the message that acknowledged them.
     */
    public boolean showsLoss(ChannelPosition peer) {
        return applied.exceeds(peer.sent) || peer.applied.exceeds(sent);
    }

    /** Returns the sequence after which both channels resume. Abandoned messages that are still in transit then count as duplicates. */
    long selectResumeSequence(ChannelPosition peer) {
        return Math.max(Math.max(sent.sequence, applied.sequence), Math.max(peer.sent.sequence, peer.applied.sequence))
                + SEQUENCE_JUMP;
    }
}
