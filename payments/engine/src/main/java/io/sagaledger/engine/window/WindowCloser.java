package io.sagaledger.engine.window;

import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.engine.context.ShardWindows;
import io.sagaledger.engine.history.HistoryAppender;
import io.sagaledger.engine.message.Message;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.model.TransferId;
import java.util.ArrayDeque;

/**
 * Closes settlement windows while payments continue. It has one message, {@link Message.WindowProgress}, and relies on the order of channels.
 *
 * <ol>
 *   <li>A shard that learns of a new window opens it, and tells all others before it sends them anything else. So no shard applies a message
 *       from a window that it has not opened, and no debit has an earlier window than the credit that funded it.
 *   <li>It tells them again once it has drained the old window: its sagas and groups with that stamp have ended.
 *   <li>With that report from every shard, it has applied every credit of the window and settled every leg. It seals the window, and tells
 *       the control shard.
 * </ol>
 */
public final class WindowCloser {
    private final MachineState state;
    private final MachineContext context;
    private final ShardWindows windows;
    private final HistoryAppender history;
    private final int controlShard;

    public WindowCloser(MachineState state, HistoryAppender history) {
        this.state = state;
        this.history = history;
        context = state.context;
        windows = context.getWindows();
        controlShard = context.getSharding().getControlShard();
    }

    private boolean isControlShard() {
        return context.getShard() == controlShard;
    }

    /** Follows the activation of level 5. A payment that has ended before has no window, and one in flight gets the first. */
    public void openFirstWindow() {
        if (isControlShard()) {
            state.windowRegistry.openFirstWindow();
            // Only a new or restored cluster skips level 5. The source of the backup may have had windows since.
            if (context.getRules().marksReusedWindowIds() && state.losses.getLastGapEndMillis() != 0) {
                state.windowRegistry.markRecovered();
            }
        } else {
            windows.openNextWindow(history.getNextOffset());
        }
    }

    public void applyProgress(int sourceShard, Message.WindowProgress progress) {
        if (isControlShard()) {
            state.windowRegistry.applyProgress(sourceShard, progress);
            return;
        }
        if (sourceShard != controlShard) {
            windows.recordProgress(sourceShard, progress.openWindow(), progress.drainedWindow());
        }
        boolean opens = progress.openWindow() > windows.getOpenWindow();
        if (opens) {
            ArrayDeque<TransferId> groupIds =
                    windows.getUnsealedWindow(windows.getOpenWindow()).pendingGroupIds();
            state.groups.listCommittedGroups().forEach(group -> groupIds.add(group.id()));
            while (windows.getOpenWindow() < progress.openWindow()) {
                windows.openNextWindow(history.getNextOffset());
            }
        }
        if (tryDrainWindows() || opens) {
            broadcastProgress();
        }
        sealWindows();
    }

    /** Follows each command that can end a saga or a group. */
    public void continueClose() {
        if (windows.isClosing() && tryDrainWindows()) {
            broadcastProgress();
            sealWindows();
        }
    }

    private boolean tryDrainWindows() {
        int previousWindow = windows.getDrainedWindow();
        int window = previousWindow;
        while (window + 1 < windows.getOpenWindow() && isDrained(window + 1)) {
            windows.recordProgress(context.getShard(), windows.getOpenWindow(), ++window);
        }
        return window > previousWindow;
    }

    private boolean isDrained(int window) {
        ArrayDeque<TransferId> groupIds = windows.getUnsealedWindow(window).pendingGroupIds();
        while (!groupIds.isEmpty() && state.groups.findGroup(groupIds.getFirst()) == null) {
            groupIds.removeFirst();
        }
        return groupIds.isEmpty() && !state.sagas.hasSagaInWindow(window);
    }

    private void sealWindows() {
        int sealableWindow = windows.findSealableWindow();
        if (sealableWindow <= windows.getSealedWindow()) {
            return;
        }
        while (windows.getSealedWindow() < sealableWindow) {
            ShardWindows.UnsealedWindow sealed = windows.sealNextWindow();
            history.appendWindow(windows.getSealedWindow(), sealed.startOffset(), sealed.totals());
            state.ledger.getSealedPositions().addCountedRows(sealed.totals().copyRows());
        }
        sendProgress(controlShard);
    }

    private void broadcastProgress() {
        for (int shard = 0; shard < context.getSharding().shardCount(); shard++) {
            if (shard != context.getShard()) {
                sendProgress(shard);
            }
        }
    }

    private void sendProgress(int shard) {
        context.sendMessage(
                shard,
                isControlShard()
                        ? state.windowRegistry.createProgress()
                        : new Message.WindowProgress(
                                windows.getOpenWindow(),
                                windows.getDrainedWindow(),
                                windows.getSealedWindow(),
                                windows.getFirstRecoveredWindow()));
    }

    /** Records that this shard was forced to recover, or has lost messages of a channel. */
    public void markRecovered() {
        if (isControlShard()) {
            state.windowRegistry.markRecovered();
        } else if (context.getRules().hasWindows() && windows.getFirstRecoveredWindow() == 0) {
            windows.setFirstRecoveredWindow(windows.getSealedWindow() + 1);
        }
    }

    /** Repeats the progress, which a reset of the channels with {@code peerShard} may have discarded. */
    public void applyResumption(int peerShard) {
        if (context.getRules().hasWindows()) {
            sendProgress(peerShard);
            continueClose();
        }
    }

    /** Follows the resumption of the last channel, so that the mark covers every window that opened during the reconciliation. */
    public void applyCompletion() {
        if (windows.getFirstRecoveredWindow() != 0) {
            sendProgress(controlShard);
            windows.setFirstRecoveredWindow(0);
        }
    }
}
