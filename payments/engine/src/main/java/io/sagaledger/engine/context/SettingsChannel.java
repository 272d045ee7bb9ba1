package io.sagaledger.engine.context;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.message.Message;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.replica.machine.Effect;
import io.sagaledger.settings.SettingsOutputs;
import java.util.function.BooleanSupplier;

/** Turns the outputs of the replicated settings into messages and notifications. */
public record SettingsChannel(MachineContext context, BooleanSupplier canConfirm) implements SettingsOutputs {
    /** Returns the key on which a write waits until every shard enforces its {@code version}. Sagas use the positive keys. */
    public static long getWaitKey(long version) {
        return -version;
    }

    @Override
    public void broadcastChange(Request.SettingsWrite write) {
        context.broadcastMessage(new Message.SettingsChange(write));
    }

    @Override
    public void broadcastSnapshot(Settings settings) {
        context.broadcastMessage(new Message.SettingsSnapshot(settings));
    }

    @Override
    public void broadcastVersionJump(Settings settings) {
        if (context.getRules().sendsVersionJumps()) {
            context.broadcastMessage(new Message.SettingsVersionJump(settings.version(), settings.featureLevel()));
        } else {
            broadcastSnapshot(settings);
        }
    }

    @Override
    public void sendConfirmation(long version) {
        if (canConfirm.getAsBoolean()) {
            context.sendMessage(context.getSharding().getControlShard(), new Message.SettingsConfirmation(version));
        }
    }

    @Override
    public void onVersionEnforced(long version) {
        context.emitEffect(new Effect.NotifyWaiter(
                getWaitKey(version), () -> new Response.SettingsExcerpt(Settings.EMPTY.withVersion(version))));
    }

    @Override
    public int getFeatureLevel() {
        return context.getFeatureLevel();
    }

    @Override
    public void hashChange(long position, ByteWriter bytes) {
        context.getStateHash().add(position, bytes);
    }
}
