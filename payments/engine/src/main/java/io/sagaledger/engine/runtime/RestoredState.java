package io.sagaledger.engine.runtime;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.Snapshot;
import io.sagaledger.engine.DetachedState;
import io.sagaledger.engine.context.SagaConfig;
import io.sagaledger.engine.message.Message;
import io.sagaledger.engine.message.MessageCodec;
import io.sagaledger.model.Retention;
import io.sagaledger.replica.FeatureLevelConfig;
import io.sagaledger.replica.log.RuntimeState;
import java.util.function.Supplier;

/** The state of a shard from a backup, on its way into a new cluster. */
public final class RestoredState {
    private final SagaConfig config;
    private final RuntimeState runtime;
    private final DetachedState machine;

    public RestoredState(SagaConfig config, Supplier<ByteReader> chunks) {
        this.config = config;
        runtime = RuntimeState.restore(config.shard(), FeatureLevelConfig.DEFAULT, chunks);
        machine = new DetachedState(config, chunks);
        machine.markWindowsRecovered();
    }

    public DetachedState getMachine() {
        return machine;
    }

    /** A change that is still in a channel would override {@code retention} on an account shard, so the whole settings follow it. */
    public void replaceRetention(Retention retention) {
        machine.replaceRetention(retention);
        if (config.shard() == config.sharding().getControlShard() && machine.hasUnconfirmedSettings()) {
            ByteWriter message = new ByteWriter();
            MessageCodec.writeMessage(new Message.SettingsSnapshot(machine.getSettings()), message);
            for (int shard = 0; shard < config.sharding().shardCount(); shard++) {
                runtime.getChannels().appendMessage(shard, message);
            }
        }
    }

    public Snapshot takeSnapshot() {
        return runtime.takeSnapshot(machine.takeSnapshot());
    }
}
