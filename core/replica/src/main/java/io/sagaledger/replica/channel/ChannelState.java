package io.sagaledger.replica.channel;

import com.dynatrace.hash4j.hashing.Hashing;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.Snapshot;
import io.sagaledger.replica.machine.FeatureLevel;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The replicated ends of a shard's channels: an outbox per destination, a high-water mark per source, and the cut number. */
public final class ChannelState {
    /**
     * Precedes the payload of every channel message. A message without a payload is an epoch marker, which has its epoch in place of
     * {@code acknowledgedSequence}.
     *
     * @param acknowledgedSequence the sender's committed high-water mark of the reverse channel
     * @param cutNumber the sender's cut number
     */
    public record Header(long acknowledgedSequence, long cutNumber) {
        public static Header readFrom(ByteReader message) {
            return new Header(message.readVarLong(), message.readVarLong());
        }
    }

    private final Outboxes outboxes;
    private final long[] appliedSequences;
    private final ByteWriter messageBuffer = new ByteWriter();
    private ChannelSuspensions suspensions;
    private EpochMarks epochs;
    private long cutNumber;

    public ChannelState(int groupCount) {
        this(new long[groupCount], _ -> new MessageQueue());
    }

    private ChannelState(long[] appliedSequences, IntFunction<MessageQueue> outboxFactory) {
        this.appliedSequences = appliedSequences;
        outboxes = new Outboxes(appliedSequences.length, outboxFactory);
        suspensions = new ChannelSuspensions(appliedSequences.length);
        epochs = EpochMarks.createInitial(appliedSequences.length);
    }

    public Outboxes getOutboxes() {
        return outboxes;
    }

    public ChannelSuspensions getSuspensions() {
        return suspensions;
    }

    public long getAppliedSequence(int source) {
        return appliedSequences[source];
    }

    public long[] copyAppliedSequences() {
        return appliedSequences.clone();
    }

    public long getCutNumber() {
        return cutNumber;
    }

    public void setCutNumber(long cutNumber) {
        this.cutNumber = cutNumber;
    }

    /** Appends a message to an outbox and returns it with its header, valid until the next call. */
    public ByteWriter appendMessage(int destination, ByteWriter payload) {
        messageBuffer.clear();
        messageBuffer.writeVarLong(appliedSequences[destination]);
        messageBuffer.writeVarLong(cutNumber);
        messageBuffer.writeRaw(payload.getArray(), 0, payload.size());
        outboxes.appendMessage(destination, messageBuffer);
        return messageBuffer;
    }

    /** Like {@link #appendMessage}, for the marker that precedes the first message of {@code epoch}. Returns null if there is one already. */
    public @Nullable ByteWriter appendEpochMarker(int destination, long epoch) {
        if (epochs.sent()[destination] == epoch) {
            return null;
        }
        epochs.sent()[destination] = epoch;
        messageBuffer.clear();
        messageBuffer.writeVarLong(epoch);
        messageBuffer.writeVarLong(cutNumber);
        outboxes.appendMessage(destination, messageBuffer);
        return messageBuffer;
    }

    public void recordEpochMarker(int source, long epoch) {
        appliedSequences[source]++;
        epochs.applied()[source] = epoch;
    }

    public void recordApplied(int source, long acknowledgedSequence) {
        appliedSequences[source]++;
        outboxes.trimThrough(source, acknowledgedSequence);
    }

    /** Suspends all channels of {@code shard}, whose log may have lost its entries after {@code divergenceMillis}. */
    public void startGeneration(int shard, long generation, long divergenceMillis) {
        for (int peer = 0; peer < appliedSequences.length; peer++) {
            if (peer != shard) {
                suspendPeer(peer, generation, suspensions.getPosition(peer).peerGeneration(), divergenceMillis);
            }
        }
    }

    public void applySuspension(ChannelControl.Suspend suspension) {
        ChannelPosition known = suspensions.getPosition(suspension.peerShard());
        if (suspension.peerGeneration() > known.peerGeneration()) {
            suspendPeer(
                    suspension.peerShard(),
                    known.generation(),
                    suspension.peerGeneration(),
                    suspension.divergenceMillis());
        }
    }

    private void suspendPeer(int peer, long generation, long peerGeneration, long divergenceMillis) {
        suspensions.suspendPeer(
                peer,
                new ChannelPosition(
                        generation,
                        peerGeneration,
                        new ChannelPosition.Mark(outboxes.getLastSequence(peer), epochs.sent()[peer]),
                        new ChannelPosition.Mark(appliedSequences[peer], epochs.applied()[peer]),
                        divergenceMillis,
                        suspensions.getOrigin(peer)));
    }

    /** Continues both channels with new sequences. The messages that the peer has not applied are kept unless there was a loss. */
    public void applyResumption(ChannelControl.Resume resumption, int featureLevel) {
        int peer = resumption.peerShard();
        ChannelPosition local = resumption.local();
        boolean hasLoss = local.showsLoss(resumption.peer());
        MessageQueue unapplied = outboxes.loadQueue(peer).copy();
        unapplied.trimThrough(hasLoss ? unapplied.getLastSequence() : local.getSequenceAppliedBy(resumption.peer()));

        appliedSequences[peer] = local.selectResumeSequence(resumption.peer());
        outboxes.trimThrough(peer, appliedSequences[peer]);
        for (long sequence = unapplied.getTrimmedSequence() + 1; sequence <= unapplied.getLastSequence(); sequence++) {
            ByteReader message = unapplied.get(sequence);
            messageBuffer.clear();
            messageBuffer.writeRaw(message.getArray(), message.getPosition(), message.getRemaining());
            outboxes.appendMessage(peer, messageBuffer);
        }
        if (hasLoss || featureLevel < FeatureLevel.LEVEL_3) {
            epochs.applied()[peer] = 0;
            suspensions.resumePeer(peer, ChannelOrigin.ZERO);
        } else {
            suspensions.resumePeer(
                    peer,
                    new ChannelOrigin(
                            appliedSequences[peer], resumption.peer().getAppliedCount(), local.getAppliedCount()));
        }
    }

    public long computeHash() {
        long hash = cutNumber ^ suspensions.computeHash();
        for (int shard = 0; shard < appliedSequences.length; shard++) {
            hash = Hashing.komihash5_0()
                    .hashLongLongLongToLong(hash, appliedSequences[shard], outboxes.getLastSequence(shard));
        }
        return hash;
    }

    public Snapshot takeSnapshot() {
        ChannelState copy = new ChannelState(
                copyAppliedSequences(), shard -> outboxes.loadQueue(shard).copy());
        copy.cutNumber = cutNumber;
        copy.suspensions = suspensions.copy();
        copy.epochs = epochs.copy();
        return copy::writeChunks;
    }

    private void writeChunks(Consumer<ByteWriter> chunkSink) {
        ByteWriter chunk = new ByteWriter();
        chunk.writeVarLong(cutNumber);
        chunk.writeVarLongs(appliedSequences);
        suspensions.writeTo(chunk);
        epochs.writeTo(chunk);
        suspensions.writeOrigins(chunk);
        chunkSink.accept(chunk);
        for (int destination = 0; destination < appliedSequences.length; destination++) {
            chunk.clear();
            outboxes.loadQueue(destination).writeTo(chunk);
            chunkSink.accept(chunk);
        }
    }

    public static ChannelState restore(ByteReader marks, Supplier<ByteReader> chunks) {
        long cutNumber = marks.readVarLong();
        long[] appliedSequences = marks.readVarLongs();
        // A checkpoint of level 1 ends here.
        ChannelSuspensions suspensions = marks.hasRemaining()
                ? ChannelSuspensions.readFrom(marks)
                : new ChannelSuspensions(appliedSequences.length);
        EpochMarks epochs =
                marks.hasRemaining() ? EpochMarks.readFrom(marks) : EpochMarks.createInitial(appliedSequences.length);
        if (marks.hasRemaining()) {
            suspensions.readOrigins(marks);
        }
        ChannelState state = new ChannelState(appliedSequences, _ -> MessageQueue.readFrom(chunks.get()));
        state.suspensions = suspensions;
        state.epochs = epochs;
        state.cutNumber = cutNumber;
        return state;
    }
}
