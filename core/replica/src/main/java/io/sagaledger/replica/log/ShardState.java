package io.sagaledger.replica.log;

import io.sagaledger.codec.Snapshot;
import io.sagaledger.consensus.LogEntry;
import io.sagaledger.consensus.LogPosition;
import io.sagaledger.replica.channel.ChannelState;
import io.sagaledger.replica.machine.ReplicatedStateMachine;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The replicated state of a shard: a function of its committed log alone. {@link EntryApplier} changes it. */
public final class ShardState {
    private final ChannelState channels;
    private @Nullable ReplicatedStateMachine machine;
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
        return Objects.requireNonNull(machine, "the machine was released for a snapshot installation");
    }

    /** Leaves only the position and the channels usable. */
    public void releaseMachine() {
        machine = null;
    }

    public long computeHash() {
        return getMachine().getStateHash() ^ channels.computeHash();
    }

    public void beginEntry(LogEntry entry) {
        if (entry.index() != position.index() + 1) {
            throw new IllegalStateException(
                    "entry index=%d does not follow appliedIndex=%d".formatted(entry.index(), position.index()));
        }
        position = new LogPosition(entry.index(), entry.term(), entry.timeMillis());
        getMachine().beginEntry(entry.timeMillis(), entry.leaderSite(), entry.term());
    }

    public Snapshot takeSnapshot() {
        return new RuntimeState(getMachine().getFeatureLevel(), channels)
                .takeSnapshot(getMachine().takeSnapshot());
    }
}
