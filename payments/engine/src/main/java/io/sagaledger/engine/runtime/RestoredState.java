package io.sagaledger.engine.runtime;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.Snapshot;
import io.sagaledger.engine.DetachedState;
import io.sagaledger.engine.context.SagaConfig;
import io.sagaledger.replica.FeatureLevelConfig;
import io.sagaledger.replica.log.RuntimeState;
import java.util.function.Supplier;

/** The state of a shard from a backup, on its way into a new cluster. */
public final class RestoredState {
    private final RuntimeState runtime;
    private final DetachedState machine;

    public RestoredState(SagaConfig config, Supplier<ByteReader> chunks) {
        runtime = RuntimeState.restore(config.shard(), FeatureLevelConfig.DEFAULT, chunks);
        machine = new DetachedState(config, chunks);
    }

    public DetachedState getMachine() {
        return machine;
    }

    public Snapshot takeSnapshot() {
        return runtime.takeSnapshot(machine.takeSnapshot());
    }
}
