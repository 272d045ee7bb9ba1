package io.sagaledger.replica;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.Snapshot;
import io.sagaledger.engine.DetachedState;
import io.sagaledger.engine.SagaConfig;
import java.util.function.Supplier;

/** The state of a shard from a backup, on its way into a new cluster. */
public final class RestoredState {
    private final ChannelState channels;
    private final DetachedState machine;

    public RestoredState(SagaConfig config, Supplier<ByteReader> chunks) {
        channels = ChannelState.restore(chunks);
        machine = new DetachedState(config, chunks);
    }

    public DetachedState getMachine() {
        return machine;
    }

    public Snapshot takeSnapshot() {
        return ShardState.joinSnapshots(channels.takeSnapshot(), machine.takeSnapshot());
    }
}
