package io.sagaledger.replica.channel;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.consensus.Generations;
import io.sagaledger.replica.machine.ChannelReconciler;

/**
 * Where one shard suspended its channels with a peer, after either of them started a generation.
 *
 * @param peerGeneration the peer's newest generation that the shard knows
 * @param divergenceMillis the log time after which one of the two may have lost its entries
 */
public record ChannelPosition(
        long generation, long peerGeneration, Mark sent, Mark applied, long divergenceMillis, ChannelOrigin origin) {
    static final ChannelPosition INITIAL =
            new ChannelPosition(0, 0, new Mark(0, 0), new Mark(0, 0), 0, ChannelOrigin.ZERO);

    /** More messages than an abandoned generation can have sent. */
    static final long SEQUENCE_JUMP = 1L << 32;

    /** The last message of a channel. A recovery can commit entries that a lost epoch had replaced, so the sequence does not identify it. */
    public record Mark(long sequence, long epoch) {
        static Mark readFrom(ByteReader reader) {
            return new Mark(reader.readVarLong(), reader.readVarLong());
        }

        void writeTo(ByteWriter writer) {
            writer.writeVarLong(sequence);
            writer.writeVarLong(epoch);
        }
    }

    public static ChannelPosition readFrom(ByteReader reader) {
        return readWithoutOrigin(reader).withOrigin(ChannelOrigin.readFrom(reader));
    }

    /** Reads the encoding of level 2. */
    static ChannelPosition readWithoutOrigin(ByteReader reader) {
        return new ChannelPosition(
                reader.readVarLong(),
                reader.readVarLong(),
                Mark.readFrom(reader),
                Mark.readFrom(reader),
                reader.readVarLong(),
                ChannelOrigin.ZERO);
    }

    ChannelPosition withOrigin(ChannelOrigin newOrigin) {
        return new ChannelPosition(generation, peerGeneration, sent, applied, divergenceMillis, newOrigin);
    }

    public void writeTo(ByteWriter writer) {
        writeWithoutOrigin(writer);
        origin.writeTo(writer);
    }

    void writeWithoutOrigin(ByteWriter writer) {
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
     * Returns whether one shard applied a message that the other no longer knows, or forgot one that the other has trimmed. If a
     * message's acknowledgement trimmed it, the shard also forgot that message. A logged acknowledgement advances the origin.
     */
    public boolean showsLoss(ChannelPosition peer) {
        return contradictsSender(peer) || peer.contradictsSender(this);
    }

    /** A position has only the newest generation, so any earlier one within the same suspension counts as forced. */
    public boolean mayFollowForcedRecovery(ChannelReconciler reconciler) {
        return generation > 0
                && (Generations.mayBeForced(generation) || reconciler.countGenerationsSince(divergenceMillis) > 1);
    }

    private boolean contradictsSender(ChannelPosition sender) {
        return getAppliedCount() > sender.getSentCount()
                || getAppliedCount() < sender.origin.sentCount()
                || applied.epoch > sender.sent.epoch;
    }

    private long getSentCount() {
        return origin.sentCount() + sent.sequence - origin.sequence();
    }

    long getAppliedCount() {
        return origin.appliedCount() + applied.sequence - origin.sequence();
    }

    /** Returns this shard's sequence of the last message that {@code peer} has applied. */
    long getSequenceAppliedBy(ChannelPosition peer) {
        return origin.sequence() + peer.getAppliedCount() - origin.sentCount();
    }

    /** Returns the sequence after which both channels resume. Abandoned messages that are still in transit then count as duplicates. */
    long selectResumeSequence(ChannelPosition peer) {
        return Math.max(Math.max(sent.sequence, applied.sequence), Math.max(peer.sent.sequence, peer.applied.sequence))
                + SEQUENCE_JUMP;
    }
}
