package io.sagaledger.engine;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.ChunkReader;
import io.sagaledger.codec.Snapshot;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import java.util.function.Supplier;

/** The decoded snapshot of a {@link SagaMachine}, for a tool that edits it and applies no log. */
public final class DetachedState {
    private final MachineState state;

    public DetachedState(SagaConfig config, Supplier<ByteReader> chunks) {
        state = SagaMachines.createState(config, new NoEffects());
        state.restore(new ChunkReader(chunks));
    }

    public Settings getSettings() {
        return state.settings.getSettings();
    }

    /** Discards the properties set up to settings version {@code lastVersion}, including those still in a channel. */
    public void discardProperties(long lastVersion) {
        state.settings.discardProperties(lastVersion);
    }

    public Snapshot takeSnapshot() {
        return state.takeSnapshot();
    }

    /** Only applying a log has effects. */
    private static final class NoEffects implements SagaEffects {
        @Override
        public void sendMessage(int destinationShard, ByteWriter message) {}

        @Override
        public boolean isWatched(long sequence) {
            return false;
        }

        @Override
        public void onTransferChanged(Response.Transfer transfer) {}

        @Override
        public boolean isOwner() {
            return false;
        }

        @Override
        public void onApprovalTask(ApprovalTask task) {}
    }
}
