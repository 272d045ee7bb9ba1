package io.sagaledger.replica.log;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.codec.Row;
import io.sagaledger.codec.RowBatch;
import io.sagaledger.codec.RowLayout;
import io.sagaledger.consensus.Generations;
import io.sagaledger.consensus.LogEntry;
import io.sagaledger.consensus.LogPosition;
import io.sagaledger.replica.FeatureLevelConfig;
import io.sagaledger.replica.channel.ChannelControl;
import io.sagaledger.replica.channel.ChannelPosition;
import io.sagaledger.replica.channel.ChannelState;
import io.sagaledger.replica.channel.ChannelSuspensions;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.MachineMessage;
import io.sagaledger.replica.machine.MachineProtocol;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.ReplicatedStateMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Applies committed entries to a {@link ShardState}. It decodes several commands before it applies them, so that their cache misses overlap. */
public final class EntryApplier implements EntrySink {
    public static final int PREFETCH_BATCH_SIZE = 128;

    private static final RowLayout MESSAGE = new RowLayout();
    private static final int SOURCE_SHARD = MESSAGE.addColumn();
    private static final int SEQUENCE = MESSAGE.addColumn();
    private static final int ACKNOWLEDGED_SEQUENCE = MESSAGE.addColumn();
    private static final int CUT_NUMBER = MESSAGE.addColumn();

    /**
     * The decoded commands that are not applied yet. The messages precede the writes. Each batch is a new object, because storing a
     * reference in an old one costs a memory fence.
     */
    private static final class Batch {
        final List<MachineMessage> messages = new ArrayList<>(PREFETCH_BATCH_SIZE / 2);
        final List<MachineRequest> writes = new ArrayList<>(PREFETCH_BATCH_SIZE / 4);
        final List<Principal> principals = new ArrayList<>(PREFETCH_BATCH_SIZE / 4);
    }

    private final MachineProtocol protocol;
    private final FeatureLevelConfig featureLevels;
    private final int shard;
    private final ShardState state;
    private final ChannelState channels;
    private final ReplicatedStateMachine machine;
    private final ApplyObserver observer;
    private final int localSite;
    private final EntryDecoder decoder;

    private Batch batch = new Batch();
    private final RowBatch messageHeaders = new RowBatch(MESSAGE.getColumnCount());

    private final long[] requestIds = new long[PREFETCH_BATCH_SIZE];
    private final boolean[] hasLocalOrigin = new boolean[PREFETCH_BATCH_SIZE];

    /** Keeps the compiler from eliminating the prefetches. */
    @SuppressWarnings("unused")
    private long prefetchSink;

    public EntryApplier(
            MachineProtocol protocol,
            EntryDecoder decoder,
            FeatureLevelConfig featureLevels,
            int shard,
            int localSite,
            ShardState state,
            ApplyObserver observer) {
        this.protocol = protocol;
        this.featureLevels = featureLevels;
        this.shard = shard;
        this.state = state;
        this.observer = observer;
        channels = state.getChannels();
        machine = state.getMachine();
        machine.attachGenerations(
                queriedShard -> state.getChannels().getSuspensions().getGeneration(shard, queriedShard));
        this.localSite = localSite;
        this.decoder = decoder;
    }

    public void applyEntry(LogEntry entry) {
        if (EntryDecoder.isLevel1(entry.payload())) {
            checkSupported(FeatureLevel.LEVEL_1);
        }
        LogPosition previous = state.getPosition();
        state.beginEntry(entry);
        if (Generations.startsGeneration(previous.term(), entry.term())) {
            channels.startGeneration(shard, entry.term(), previous.timeMillis(), machine.getFeatureLevel());
            if (machine.getFeatureLevel() < FeatureLevel.LEVEL_5) {
                awaitPeers(position -> Generations.isForcedByLevel4Term(position.generation()));
            }
        }
        try {
            decoder.decodeEntry(entry.payload(), this);
        } catch (MalformedDataException cause) {
            throw new IllegalStateException(
                    "cannot apply the committed entry index=%d of shard=%d, which another release may have written: %s"
                            .formatted(entry.index(), shard, cause.getMessage()),
                    cause);
        }
        flushCommands();
    }

    /** Takes effect at once, because the commands that follow may be unknown to this node. */
    @Override
    public void addFeatureLevelActivation(int level) {
        flushCommands();
        if (level > machine.getFeatureLevel()) {
            checkSupported(level);
            boolean tracksPeers = machine.getFeatureLevel() >= FeatureLevel.LEVEL_4;
            machine.activateFeatureLevel(level);
            awaitPeers(position -> !tracksPeers && position.mayFollowForcedRecovery(machine.getChannelReconciler()));
        }
    }

    @Override
    public void addForcedGeneration() {
        awaitPeers(_ -> true);
    }

    /** Lets the machine await the suspended peers whose position satisfies {@code filter}. */
    private void awaitPeers(Predicate<ChannelPosition> filter) {
        ChannelSuspensions suspensions = channels.getSuspensions();
        for (int peer = suspensions.findSuspendedPeer(0); peer >= 0; peer = suspensions.findSuspendedPeer(peer + 1)) {
            ChannelPosition position = suspensions.getPosition(peer);
            if (filter.test(position)) {
                machine.getChannelReconciler().awaitPeer(peer, position.generation());
            }
        }
    }

    private void checkSupported(int level) {
        featureLevels.checkSupported(level, shard, "log");
    }

    @Override
    public void addWrite(int originSite, long requestId, Principal principal, MachineRequest write) {
        int index = batch.writes.size();
        requestIds[index] = requestId;
        hasLocalOrigin[index] = originSite == localSite;
        batch.principals.add(principal);
        batch.writes.add(write);
        if (batch.writes.size() == PREFETCH_BATCH_SIZE) {
            flushCommands();
        }
    }

    @Override
    public void addRetry(int originSite, long requestId) {
        if (originSite == localSite) {
            flushCommands();
            observer.onRetryApplied(requestId);
        }
    }

    @Override
    public void addMessage(int sourceShard, long sequence, ByteReader content) {
        ChannelState.Header header = ChannelState.Header.readFrom(content);
        addDecodedMessage(
                sourceShard,
                sequence,
                header.acknowledgedSequence(),
                header.cutNumber(),
                content.hasRemaining() ? protocol.getMessageFormat().readBody(content.readByte(), content) : null);
    }

    @Override
    public void addDecodedMessage(
            int sourceShard,
            long sequence,
            long acknowledgedSequence,
            long cutNumber,
            @Nullable MachineMessage message) {
        if (message == null || !batch.writes.isEmpty() || batch.messages.size() == PREFETCH_BATCH_SIZE) {
            flushCommands();
        }
        if (message == null) {
            applyMessage(sourceShard, sequence, acknowledgedSequence, cutNumber, null);
            return;
        }
        Row header = messageHeaders.appendRow();
        header.set(SOURCE_SHARD, sourceShard);
        header.set(SEQUENCE, sequence);
        header.set(ACKNOWLEDGED_SEQUENCE, acknowledgedSequence);
        header.set(CUT_NUMBER, cutNumber);
        batch.messages.add(message);
    }

    @Override
    public void addTimers(long epoch, int maxCount) {
        flushCommands();
        machine.applyTimers(epoch, maxCount);
    }

    @Override
    public void addCut(long cutNumber) {
        flushCommands();
        advanceCut(cutNumber);
    }

    @Override
    public void addChannelControl(ByteReader control) {
        flushCommands();
        new ChannelControlApplier(channels, machine, observer, this::advanceCut)
                .applyControl(ChannelControl.readFrom(control));
    }

    @Override
    public void addArchiveUpdate(ByteReader update) {
        observer.onArchiveUpdate(update);
    }

    @Override
    public void flushWrites() {
        if (!batch.writes.isEmpty()) {
            flushCommands();
        }
    }

    @Override
    public void flushCommands() {
        List<MachineMessage> messages = batch.messages;
        List<MachineRequest> writes = batch.writes;
        if (messages.isEmpty() && writes.isEmpty()) {
            return;
        }
        long sum = 0;
        for (int index = 0; index < writes.size(); index++) {
            sum += hasLocalOrigin[index] ? observer.prefetchWrite(requestIds[index]) : 0;
        }
        prefetchSink = sum;
        machine.prefetchCommands(writes, messages);
        for (int index = 0; index < messages.size(); index++) {
            Row header = messageHeaders.get(index);
            applyMessage(
                    header.getInt(SOURCE_SHARD),
                    header.get(SEQUENCE),
                    header.get(ACKNOWLEDGED_SEQUENCE),
                    header.get(CUT_NUMBER),
                    messages.get(index));
        }
        for (int index = 0; index < writes.size(); index++) {
            MachineRequest write = writes.get(index);
            Principal principal = batch.principals.get(index);
            observer.onWriteApplied(
                    requestIds[index], principal, write, machine.applyWrite(principal, write, hasLocalOrigin[index]));
        }
        messageHeaders.clear();
        batch = new Batch();
    }

    private void applyMessage(
            int source, long sequence, long acknowledgedSequence, long cutNumber, @Nullable MachineMessage message) {
        if (channels.getSuspensions().isSuspended(source)) {
            // The owner proposed it before it applied the suspension.
            return;
        }
        // The owner logs each message once and in order, so any other sequence would repeat or skip an effect.
        if (((sequence - channels.getAppliedSequence(source)) & MessageBlock.SEQUENCE_MASK) != 1) {
            throw new IllegalStateException(
                    "message with sequenceLowBits=%d from shard=%d does not follow appliedSequence=%d"
                            .formatted(
                                    sequence & MessageBlock.SEQUENCE_MASK,
                                    source,
                                    channels.getAppliedSequence(source)));
        }
        // A cut is consistent only if it includes no message that was sent after it.
        advanceCut(cutNumber);
        if (message != null) {
            channels.recordApplied(source, acknowledgedSequence);
            machine.applyMessage(source, message);
        } else {
            channels.recordEpochMarker(source, acknowledgedSequence);
        }
    }

    private void advanceCut(long cutNumber) {
        long previousCutNumber = channels.getCutNumber();
        if (cutNumber > previousCutNumber) {
            channels.setCutNumber(cutNumber);
            observer.onCuts(previousCutNumber + 1, cutNumber);
        }
    }
}
