package io.sagaledger.replica.channel;

import static io.sagaledger.replica.channel.ChannelCounters.APPLIED_SEQUENCE;
import static io.sagaledger.replica.channel.ChannelCounters.SENT_EPOCH;

import com.carrotsearch.hppc.procedures.LongObjectProcedure;
import com.dynatrace.hash4j.hashing.Hashing;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.Snapshot;
import io.sagaledger.replica.machine.FeatureLevel;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The replicated ends of a shard's channels: an outbox per destination, a high-water mark per source, and the cut number. */
public final class ChannelState {
    /**
     * Precedes the payload of every channel message. A message without a payload is an epoch marker, which has its epoch in place of
     * {@code acknowledgedSequence}.
     *
     * @param acknowledgedSequence the sender's committed high-water mark of the reverse channel, which only entries below level 5 keep
     * @param cutNumber the sender's cut number
     */
    public record Header(long acknowledgedSequence, long cutNumber) {
        public static Header readFrom(ByteReader message) {
            return new Header(message.readVarLong(), message.readVarLong());
        }
    }

    private final ChannelCounters counters;
    private final Outboxes outboxes;
    private final ByteWriter messageBuffer = new ByteWriter();

    /** Not replicated: the sources whose applied sequence has changed since {@link ChannelReceiver} reported it. */
    private final BitSet unreportedSources = new BitSet();

    private ChannelSuspensions suspensions;

    /** By source, the epoch of the last applied epoch marker. */
    private long[] appliedEpochs;

    private long cutNumber;

    public ChannelState(int groupCount) {
        counters = new ChannelCounters(groupCount);
        outboxes = new Outboxes(counters);
        suspensions = new ChannelSuspensions(groupCount);
        appliedEpochs = new long[groupCount];
    }

    private ChannelState(ChannelState original) {
        counters = original.counters.copy();
        outboxes = original.outboxes.copy(counters);
        suspensions = original.suspensions.copy();
        appliedEpochs = original.appliedEpochs.clone();
        cutNumber = original.cutNumber;
    }

    BitSet getUnreportedSources() {
        return unreportedSources;
    }

    public Outboxes getOutboxes() {
        return outboxes;
    }

    public ChannelSuspensions getSuspensions() {
        return suspensions;
    }

    public long getAppliedSequence(int source) {
        return counters.get(source, APPLIED_SEQUENCE);
    }

    public long[] copyAppliedSequences() {
        return counters.copyColumn(APPLIED_SEQUENCE);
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
        messageBuffer.writeVarLong(getAppliedSequence(destination));
        messageBuffer.writeVarLong(cutNumber);
        messageBuffer.writeRaw(payload.getArray(), 0, payload.size());
        outboxes.appendMessage(destination, messageBuffer);
        return messageBuffer;
    }

    /** Like {@link #appendMessage}, for the marker that precedes the first message of {@code epoch}. Returns null if there is one already. */
    public @Nullable ByteWriter appendEpochMarker(int destination, long epoch) {
        if (counters.get(destination, SENT_EPOCH) == epoch) {
            return null;
        }
        counters.set(destination, SENT_EPOCH, epoch);
        messageBuffer.clear();
        messageBuffer.writeVarLong(epoch);
        messageBuffer.writeVarLong(cutNumber);
        outboxes.appendMessage(destination, messageBuffer);
        return messageBuffer;
    }

    /** Passes the sequence and the payload of each retained message to {@code destination}, except epoch markers. */
    public void forEachPayload(int destination, LongObjectProcedure<ByteReader> action) {
        MessageQueue outbox = outboxes.loadQueue(destination);
        for (long sequence = outbox.getTrimmedSequence() + 1; sequence <= outbox.getLastSequence(); sequence++) {
            ByteReader message = outbox.get(sequence);
            var _ = Header.readFrom(message);
            if (message.hasRemaining()) {
                action.apply(sequence, message);
            }
        }
    }

    public void recordEpochMarker(int source, long epoch) {
        countAppliedMessage(source);
        appliedEpochs[source] = epoch;
    }

    public void recordApplied(int source, long acknowledgedSequence) {
        countAppliedMessage(source);
        outboxes.trimThrough(source, acknowledgedSequence);
    }

    private void countAppliedMessage(int source) {
        counters.incrementAndGet(source, APPLIED_SEQUENCE);
        unreportedSources.set(source);
    }

    /** Skips the channels that were suspended after the owner proposed {@code acknowledgement}. */
    public void applyAcknowledgement(ChannelControl.Acknowledge acknowledgement) {
        for (int index = 0; index < acknowledgement.peerShards().length; index++) {
            int peer = acknowledgement.peerShards()[index];
            if (!suspensions.isSuspended(peer)) {
                outboxes.trimThrough(peer, acknowledgement.sequences()[index]);
            }
        }
    }

    /** Suspends all channels of {@code shard}, whose log may have lost its entries after {@code divergenceMillis}. */
    public void startGeneration(int shard, long generation, long divergenceMillis, int featureLevel) {
        for (int peer = 0; peer < counters.getPeerCount(); peer++) {
            if (peer != shard) {
                suspendPeer(
                        peer,
                        generation,
                        suspensions.getPosition(peer).peerGeneration(),
                        divergenceMillis,
                        featureLevel);
            }
        }
    }

    public void applySuspension(ChannelControl.Suspend suspension, int featureLevel) {
        ChannelPosition known = suspensions.getPosition(suspension.peerShard());
        if (suspension.peerGeneration() > known.peerGeneration()) {
            suspendPeer(
                    suspension.peerShard(),
                    known.generation(),
                    suspension.peerGeneration(),
                    suspension.divergenceMillis(),
                    featureLevel);
        }
    }

    private void suspendPeer(int peer, long generation, long peerGeneration, long divergenceMillis, int featureLevel) {
        ChannelOrigin origin = suspensions.getOrigin(peer);
        suspensions.suspendPeer(
                peer,
                new ChannelPosition(
                        generation,
                        peerGeneration,
                        new ChannelPosition.Mark(outboxes.getLastSequence(peer), counters.get(peer, SENT_EPOCH)),
                        new ChannelPosition.Mark(getAppliedSequence(peer), appliedEpochs[peer]),
                        divergenceMillis,
                        featureLevel >= FeatureLevel.LEVEL_5
                                ? origin.advanceTo(outboxes.getTrimmedSequence(peer))
                                : origin));
    }

    /** Continues both channels with new sequences. The messages that the peer has not applied are kept unless there was a loss. */
    public void applyResumption(ChannelControl.Resume resumption, int featureLevel) {
        int peer = resumption.peerShard();
        ChannelPosition local = resumption.local();
        boolean hasLoss = local.showsLoss(resumption.peer());
        MessageQueue unapplied = outboxes.loadQueue(peer).copy();
        unapplied.trimThrough(hasLoss ? unapplied.getLastSequence() : local.getSequenceAppliedBy(resumption.peer()));

        counters.set(peer, APPLIED_SEQUENCE, local.selectResumeSequence(resumption.peer()));
        outboxes.trimThrough(peer, getAppliedSequence(peer));
        for (long sequence = unapplied.getTrimmedSequence() + 1; sequence <= unapplied.getLastSequence(); sequence++) {
            ByteReader message = unapplied.get(sequence);
            messageBuffer.clear();
            messageBuffer.writeRaw(message.getArray(), message.getPosition(), message.getRemaining());
            outboxes.appendMessage(peer, messageBuffer);
        }
        if (hasLoss || featureLevel < FeatureLevel.LEVEL_3) {
            appliedEpochs[peer] = 0;
            suspensions.resumePeer(peer, ChannelOrigin.ZERO);
        } else {
            suspensions.resumePeer(
                    peer,
                    new ChannelOrigin(
                            getAppliedSequence(peer), resumption.peer().getAppliedCount(), local.getAppliedCount()));
        }
    }

    public long computeHash() {
        long hash = cutNumber ^ suspensions.computeHash();
        for (int shard = 0; shard < counters.getPeerCount(); shard++) {
            hash = Hashing.komihash5_0()
                    .hashLongLongLongToLong(hash, getAppliedSequence(shard), outboxes.getLastSequence(shard));
        }
        return hash;
    }

    public Snapshot takeSnapshot() {
        return new ChannelState(this)::writeChunks;
    }

    private void writeChunks(Consumer<ByteWriter> chunkSink) {
        ByteWriter chunk = new ByteWriter();
        chunk.writeVarLong(cutNumber);
        chunk.writeVarLongs(copyAppliedSequences());
        suspensions.writeTo(chunk);
        chunk.writeVarLongs(counters.copyColumn(SENT_EPOCH));
        chunk.writeVarLongs(appliedEpochs);
        suspensions.writeOrigins(chunk);
        chunkSink.accept(chunk);
        for (int destination = 0; destination < counters.getPeerCount(); destination++) {
            chunk.clear();
            outboxes.loadQueue(destination).writeTo(chunk);
            chunkSink.accept(chunk);
        }
    }

    public static ChannelState restore(ByteReader marks, Supplier<ByteReader> chunks) {
        long cutNumber = marks.readVarLong();
        long[] appliedSequences = marks.readVarLongs();
        var state = new ChannelState(appliedSequences.length);
        state.counters.setColumn(APPLIED_SEQUENCE, appliedSequences);
        // A checkpoint of level 1 ends here.
        if (marks.hasRemaining()) {
            state.suspensions = ChannelSuspensions.readFrom(marks);
        }
        if (marks.hasRemaining()) {
            state.counters.setColumn(SENT_EPOCH, marks.readVarLongs());
            state.appliedEpochs = marks.readVarLongs();
        }
        if (marks.hasRemaining()) {
            state.suspensions.readOrigins(marks);
        }
        for (int destination = 0; destination < state.counters.getPeerCount(); destination++) {
            state.outboxes.restoreQueue(destination, MessageQueue.readFrom(chunks.get()));
        }
        state.cutNumber = cutNumber;
        return state;
    }
}
