package io.sagaledger.engine;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ChunkReader;
import io.sagaledger.codec.Snapshot;
import io.sagaledger.engine.context.SagaConfig;
import io.sagaledger.engine.message.Credit;
import io.sagaledger.engine.reconciliation.CreditReceiver;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.model.Retention;
import io.sagaledger.model.Settings;
import java.util.function.Supplier;

/** The decoded snapshot of a {@link PaymentMachine}, for a tool that edits it and applies no log. */
public final class DetachedState {
    private final MachineState state;

    public DetachedState(SagaConfig config, Supplier<ByteReader> chunks) {
        // Only applying a log has effects.
        state = new MachineState(config, _ -> {});
        state.restore(new ChunkReader(chunks));
    }

    public Settings getSettings() {
        return state.settings.getSettings();
    }

    public boolean acceptsCredit(Credit credit) {
        return CreditReceiver.acceptsCredit(state.ledger.findAccount(credit.getPayee()), credit);
    }

    /** Returns, on the control shard, whether an account shard has not confirmed the latest settings. */
    public boolean hasUnconfirmedSettings() {
        return state.settings.getEnforcedVersion() < getSettings().version();
    }

    /** Discards the properties set up to settings version {@code lastVersion}, including those still in a channel. */
    public void discardProperties(long lastVersion) {
        state.settings.discardProperties(lastVersion);
    }

    public void replaceRetention(Retention retention) {
        state.settings.replaceRetention(retention);
    }

    /** Marks, on the control shard, the settlement windows that were not closed at the backup. */
    public void markWindowsRecovered() {
        state.windowRegistry.markRecovered();
    }

    public Snapshot takeSnapshot() {
        return state.takeSnapshot();
    }
}
