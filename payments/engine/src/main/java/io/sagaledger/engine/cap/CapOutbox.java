package io.sagaledger.engine.cap;

import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.engine.message.CapMessage;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Sends the messages of caps. Those for the shard itself are applied before the command ends, so no snapshot has them. */
public final class CapOutbox {
    private final MachineContext context;
    private final ArrayDeque<CapMessage> localMessages = new ArrayDeque<>();

    CapOutbox(MachineContext context) {
        this.context = context;
    }

    public void sendMessage(int shard, CapMessage message) {
        if (shard == context.getShard()) {
            localMessages.add(message);
        } else {
            context.sendMessage(shard, message);
        }
    }

    public boolean hasLocalMessages() {
        return !localMessages.isEmpty();
    }

    public @Nullable CapMessage pollLocalMessage() {
        return localMessages.poll();
    }
}
