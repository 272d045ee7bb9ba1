package io.sagaledger.replica;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.Snapshot;
import io.sagaledger.consensus.LogEntry;
import io.sagaledger.consensus.LogPosition;
import io.sagaledger.engine.SagaMachine;
import io.sagaledger.model.Principal;
import io.sagaledger.model.Request;
import io.sagaledger.model.RequestCodec;
import io.sagaledger.model.TransferId;
import java.util.ArrayList;
import java.util.List;

/** The replicated state of a shard: a function of its committed log alone. */
final class ShardState {
    private static final CommandType[] COMMAND_TYPES = CommandType.values();
    static final int PREFETCH_BATCH_SIZE = 128;

    private final ChannelState channels;
    private final SagaMachine machine;
    private final List<Runnable> batchActions = new ArrayList<>();
    private final List<Request.Write> batchWrites = new ArrayList<>();
    private final List<ByteReader> batchMessages = new ArrayList<>();
    private LogPosition position;

    ShardState(LogPosition position, ChannelState channels, SagaMachine machine) {
        this.position = position;
        this.channels = channels;
        this.machine = machine;
    }

    LogPosition getPosition() {
        return position;
    }

    ChannelState getChannels() {
        return channels;
    }

    SagaMachine getMachine() {
        return machine;
    }

    long computeHash() {
        return machine.getStateHash() ^ channels.computeHash();
    }

    void applyEntry(LogEntry entry, int localSite, ApplyObserver observer) {
        if (entry.index() != position.index() + 1) {
            throw new IllegalStateException(
                    "entry index=%d does not follow appliedIndex=%d".formatted(entry.index(), position.index()));
        }
        position = new LogPosition(entry.index(), entry.term(), entry.timeMillis());
        machine.beginEntry(entry.timeMillis(), entry.leaderSite(), entry.term());
        ByteReader commands = new ByteReader(entry.payload());
        while (commands.hasRemaining()) {
            applyBatch(commands, localSite, observer);
        }
    }

    /** Decodes several commands before it applies them, so that their cache misses overlap. */
    private void applyBatch(ByteReader commands, int localSite, ApplyObserver observer) {
        while (commands.hasRemaining() && batchActions.size() < PREFETCH_BATCH_SIZE) {
            batchActions.add(decodeCommand(commands, localSite, observer));
        }
        machine.prefetchCommands(batchWrites, batchMessages);
        for (Runnable action : batchActions) {
            action.run();
        }
        batchActions.clear();
        batchWrites.clear();
        batchMessages.clear();
    }

    private Runnable decodeCommand(ByteReader command, int localSite, ApplyObserver observer) {
        return switch (command.readEnum(COMMAND_TYPES)) {
            case WRITE -> decodeWrite(command, localSite, observer);
            case RETRY -> decodeRetry(command, localSite, observer);
            case CHANNEL_MESSAGE -> decodeMessage(command, observer);
            case EXPIRY -> {
                long epoch = command.readVarLong();
                int maxCount = command.readVarInt();
                yield () -> machine.applyExpiry(epoch, maxCount);
            }
            case CANCEL_DELIVERED -> {
                long epoch = command.readVarLong();
                TransferId id = TransferId.readFrom(command);
                yield () -> machine.applyCancelDelivered(epoch, id);
            }
            case CUT -> {
                long cutNumber = command.readVarLong();
                yield () -> advanceCut(cutNumber, observer);
            }
        };
    }

    private Runnable decodeWrite(ByteReader command, int localSite, ApplyObserver observer) {
        boolean respond = command.readByte() == localSite;
        long requestId = command.readLong();
        Principal principal = Principal.readFrom(command);
        Request.Write write = (Request.Write) RequestCodec.readRequest(command);
        batchWrites.add(write);
        return () -> observer.onWriteApplied(requestId, write, machine.applyWrite(principal, write, respond));
    }

    private static Runnable decodeRetry(ByteReader command, int localSite, ApplyObserver observer) {
        int originSite = command.readByte();
        long requestId = command.readLong();
        return originSite == localSite ? () -> observer.onRetryApplied(requestId) : () -> {};
    }

    private Runnable decodeMessage(ByteReader command, ApplyObserver observer) {
        ChannelMessage message = ChannelMessage.readFrom(command);
        ChannelState.Header header = ChannelState.Header.readFrom(message.content());
        batchMessages.add(message.content());
        return () -> applyMessage(message.source(), message.sequence(), header, message.content(), observer);
    }

    private void applyMessage(
            int source, long sequence, ChannelState.Header header, ByteReader message, ApplyObserver observer) {
        // The owner logs each message once and in order, so any other sequence would repeat or skip a ledger effect.
        if (sequence != channels.getAppliedSequence(source) + 1) {
            throw new IllegalStateException("message sequence=%d from shard=%d does not follow appliedSequence=%d"
                    .formatted(sequence, source, channels.getAppliedSequence(source)));
        }
        // A cut is consistent only if it includes no message that was sent after it.
        advanceCut(header.cutNumber(), observer);
        channels.recordApplied(source, header);
        machine.applyMessage(source, message);
    }

    private void advanceCut(long cutNumber, ApplyObserver observer) {
        long previousCutNumber = channels.getCutNumber();
        if (cutNumber > previousCutNumber) {
            channels.setCutNumber(cutNumber);
            observer.onCuts(previousCutNumber + 1, cutNumber);
        }
    }

    Snapshot takeSnapshot() {
        return joinSnapshots(channels.takeSnapshot(), machine.takeSnapshot());
    }

    static Snapshot joinSnapshots(Snapshot channelSnapshot, Snapshot machineSnapshot) {
        return chunkSink -> {
            channelSnapshot.writeChunks(chunkSink);
            machineSnapshot.writeChunks(chunkSink);
        };
    }
}
