package io.sagaledger.replica.log;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.consensus.Generations;
import io.sagaledger.consensus.LogEntry;
import io.sagaledger.consensus.LogPosition;
import io.sagaledger.replica.FeatureLevelConfig;
import io.sagaledger.replica.channel.ChannelControl;
import io.sagaledger.replica.channel.ChannelState;
import io.sagaledger.replica.machine.CommandSink;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.MachineProtocol;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.ReplicatedStateMachine;
import java.util.ArrayList;
import java.util.List;

/** Applies committed entries to a {@link ShardState}. It decodes several commands before it applies them, so that their cache misses overlap. */
public final class EntryApplier implements CommandSink {
    public static final int PREFETCH_BATCH_SIZE = 128;

    private final MachineProtocol protocol;
    private final FeatureLevelConfig featureLevels;
    private final int shard;
    private final ShardState state;
    private final ChannelState channels;
    private final ReplicatedStateMachine machine;
    private final ApplyObserver observer;
    private final int localSite;
    private final List<Runnable> batchActions = new ArrayList<>();
    private final List<MachineRequest> batchWrites = new ArrayList<>();
    private final List<ByteReader> batchMessages = new ArrayList<>();

    public EntryApplier(
            MachineProtocol protocol,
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
        this.localSite = localSite;
    }

    public void applyEntry(LogEntry entry) {
        if (EntryDecoder.isLevel1(entry.payload())) {
            checkSupported(FeatureLevel.LEVEL_1);
        }
        LogPosition previous = state.getPosition();
        state.beginEntry(entry);
        if (Generations.startsGeneration(previous.term(), entry.term())) {
            channels.startGeneration(shard, entry.term(), previous.timeMillis());
        }
        EntryDecoder.decodeEntry(entry.payload(), protocol, this);
        applyBatch();
    }

    /** Takes effect at once, because the commands that follow may be unknown to this node. */
    @Override
    public void addFeatureLevelActivation(int level) {
        applyBatch();
        if (level > machine.getFeatureLevel()) {
            checkSupported(level);
            machine.activateFeatureLevel(level);
        }
    }

    private void checkSupported(int level) {
        featureLevels.checkSupported(level, shard, "log");
    }

    @Override
    public void addWrite(int originSite, long requestId, Principal principal, MachineRequest write) {
        boolean respond = originSite == localSite;
        batchWrites.add(write);
        addAction(() -> observer.onWriteApplied(requestId, write, machine.applyWrite(principal, write, respond)));
    }

    @Override
    public void addRetry(int originSite, long requestId) {
        if (originSite == localSite) {
            addAction(() -> observer.onRetryApplied(requestId));
        }
    }

    @Override
    public void addMessage(int sourceShard, long sequence, ByteReader content) {
        ChannelState.Header header = ChannelState.Header.readFrom(content);
        if (content.hasRemaining()) {
            batchMessages.add(content);
        }
        addAction(() -> applyMessage(sourceShard, (byte) sequence, header, content));
    }

    @Override
    public void addTimers(long epoch, int maxCount) {
        addAction(() -> machine.applyTimers(epoch, maxCount));
    }

    @Override
    public void addCut(long cutNumber) {
        addAction(() -> advanceCut(cutNumber));
    }

    @Override
    public void addChannelControl(ByteReader control) {
        ChannelControl decoded = ChannelControl.readFrom(control);
        addAction(() -> new ChannelControlApplier(channels, machine, observer, this::advanceCut).applyControl(decoded));
    }

    private void addAction(Runnable action) {
        batchActions.add(action);
        if (batchActions.size() == PREFETCH_BATCH_SIZE) {
            applyBatch();
        }
    }

    private void applyBatch() {
        if (batchActions.isEmpty()) {
            return;
        }
        machine.prefetchCommands(batchWrites, batchMessages);
        for (Runnable action : batchActions) {
            action.run();
        }
        batchActions.clear();
        batchWrites.clear();
        batchMessages.clear();
    }

    private void applyMessage(int source, byte sequenceLowByte, ChannelState.Header header, ByteReader message) {
        if (channels.getSuspensions().isSuspended(source)) {
            // The owner proposed it before it applied the suspension.
            return;
        }
        // The owner logs each message once and in order, so any other sequence would repeat or skip an effect.
        if (sequenceLowByte != (byte) (channels.getAppliedSequence(source) + 1)) {
            throw new IllegalStateException(
                    "message with sequenceLowByte=%d from shard=%d does not follow appliedSequence=%d"
                            .formatted(
                                    Byte.toUnsignedInt(sequenceLowByte), source, channels.getAppliedSequence(source)));
        }
        // A cut is consistent only if it includes no message that was sent after it.
        advanceCut(header.cutNumber());
        if (message.hasRemaining()) {
            channels.recordApplied(source, header);
            machine.applyMessage(source, message);
        } else {
            channels.recordEpochMarker(source, header);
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
