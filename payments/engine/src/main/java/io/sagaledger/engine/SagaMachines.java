package io.sagaledger.engine;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ChunkReader;
import io.sagaledger.replica.machine.HistoryWriter;
import java.util.function.Supplier;

/** Creates {@link SagaMachine} instances. */
public final class SagaMachines {
    private SagaMachines() {}

    /** Creates the machine of an empty shard. */
    public static SagaMachine create(SagaConfig config, HistoryWriter history, SagaEffects effects) {
        return new ShardMachine(createState(config, effects), history);
    }

    /** Consumes exactly the chunks of one snapshot. It calls neither {@code history} nor {@code effects}, so any thread may run it. */
    public static SagaMachine restore(
            SagaConfig config, HistoryWriter history, SagaEffects effects, Supplier<ByteReader> chunks) {
        MachineState state = createState(config, effects);
        state.restore(new ChunkReader(chunks));
        return new ShardMachine(state, history);
    }

    static MachineState createState(SagaConfig config, SagaEffects effects) {
        return new MachineState(new MachineContext(config, effects, KeyHasher.createSeeded(config.keyHashSeed())));
    }
}
