package io.sagaledger.replica.log;

import io.sagaledger.codec.Snapshot;
import io.sagaledger.consensus.LogEntry;
import io.sagaledger.consensus.LogPosition;
import io.sagaledger.replica.channel.ChannelState;
import io.sagaledger.replica.machine.ReplicatedStateMachine;

/** The replicated state of a shard: a function of its committed log alone. {@link EntryApplier} changes it. */
public final class ShardState {
    private final ChannelState channels;
    private final ReplicatedStateMachine machine;
    private LogPosition position;

    public ShardState(LogPosition position, ChannelState channels, ReplicatedStateMachine machine) {
        this.position = position;
        this.channels = channels;
        this.machine = machine;
    }

    public LogPosition getPosition() {
        return position;
    }

    public ChannelState getChannels() {
        return channels;
    }

    public ReplicatedStateMachine getMachine() {
        return machine;
    }

    public long computeHash() {
        return machine.getStateHash() ^ channels.computeHash();
    }

    public void beginEntry(LogEntry entry) {
        if (entry.index() != position.index() + 1) {
            throw new IllegalStateException(
                    "entry index=%d does not follow appliedIndex=%d".formatted(entry.index(), position.index()));
        }
        position = new LogPosition(entry.index(), entry.term(), entry.timeMillis());
        machine.beginEntry(entry.timeMillis(), entry.leaderSite(), entry.term());
    }

    public Snapshot takeSnapshot() {
        return new RuntimeState(machine.getFeatureLevel(), channels).takeSnapshot(machine.takeSnapshot());
    }
}
