package io.sagaledger.engine.group;

import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.engine.message.GroupMessage;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Sends the messages of groups. Those for the shard itself wait until the end of the command, because a saga cannot run inside the step
 * of another. The queue is empty between commands, so no snapshot has it.
 */
public final class GroupOutbox {
    private final MachineContext context;
    private final ArrayDeque<GroupMessage> localMessages = new ArrayDeque<>();

    public GroupOutbox(MachineContext context) {
        this.context = context;
    }

    public void sendMessage(int shard, GroupMessage message) {
        if (shard == context.getShard()) {
            localMessages.add(message);
        } else {
            context.sendMessage(shard, message);
        }
    }

    public void sendToCoordinator(GroupMessage message) {
        sendMessage(message.groupId().shard(), message);
    }

    public @Nullable GroupMessage pollLocalMessage() {
        return localMessages.poll();
    }
}
