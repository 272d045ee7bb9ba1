package io.sagaledger.replica.result;

import io.sagaledger.codec.RecordQueue;
import io.sagaledger.codec.RecordTable;
import io.sagaledger.codec.RowLayout;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.Effect;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.Refusal;
import io.sagaledger.replica.machine.ResponseRow;
import io.sagaledger.replica.routing.Reply;
import io.sagaledger.replica.routing.ReplyDispatcher;
import io.sagaledger.replica.worker.HostContext;
import io.sagaledger.replica.worker.IdMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Delays the reply to a request whose result is {@link ApplyResult.Pending} or {@link ApplyResult.AwaitingState} until a notification resolves it. */
public final class OutcomeWaiters {
    /** Exceeds the longest timeout that a request may have plus the 30 s within which it then finishes. */
    static final long WAIT_TIMEOUT_NANOS = 56_000_000_000L;

    private static final int ALL_STATES = -1;

    private static final RowLayout STATE = new RowLayout();
    private static final int SINK = STATE.addColumn();
    private static final int CALL_ID = STATE.addColumn();
    private static final int STATE_MASK = STATE.addColumn();
    private static final int IS_WRITE = STATE.addColumn();
    private static final int DEADLINE_NANOS = STATE.addColumn();

    private static final Reply READ_TIMED_OUT =
            Reply.createRefusal(Refusal.Kind.OUTCOME_UNKNOWN, "The read has no result yet. Repeat it to keep waiting.");
    static final Reply WRITE_TIMED_OUT = Reply.createRefusal(
            Refusal.Kind.OUTCOME_UNKNOWN,
            "The request is committed but has no outcome yet. Repeat it to keep waiting.");

    /** A list of the waiters of one key, from the newest. */
    private record Waiter(
            ApplyResult.Pending pending,
            int stateMask,
            boolean isWrite,
            Consumer<Reply> callback,
            long deadlineNanos,
            @Nullable Waiter next) {
        Waiter withNext(@Nullable Waiter newNext) {
            return new Waiter(pending, stateMask, isWrite, callback, deadlineNanos, newNext);
        }
    }

    private record Notification(long waitKey, int stateMask, MachineResponse change) {}

    private final HostContext context;
    private final ReplyDispatcher replies;
    private final DisclosureGate gate;

    /** The rows that wait for the end of their entry, because a sink may call back into the state machine. */
    private final RecordQueue queuedRows = new RecordQueue();

    private final ResponseRow workingRow = new ResponseRow();

    /** By key, the first request that awaits a state. Any further one is in {@link #waitersByKey}. */
    private final RecordTable stateWaiters = new RecordTable(STATE.getColumnCount(), 0);

    private final IdMap<Waiter> waitersByKey = new IdMap<>();

    private List<Notification> notifications = new ArrayList<>();

    public OutcomeWaiters(HostContext context, ReplyDispatcher replies, DisclosureGate gate) {
        this.gate = gate;
        this.replies = replies;
        this.context = context;
    }

    void addStateWaiter(ApplyResult.AwaitingState awaiting, boolean isWrite, int sink, long callId) {
        if (stateWaiters.findSlot(awaiting.waitKey()) != RecordTable.NO_SLOT) {
            addWaiter(
                    new ApplyResult.Pending(awaiting.waitKey(), change -> change),
                    awaiting.stateMask(),
                    isWrite,
                    gate.guardCallback(null, isWrite, replies.createCallback(sink, callId)));
            return;
        }
        int slot = stateWaiters.addId(awaiting.waitKey());
        stateWaiters.set(slot, SINK, sink);
        stateWaiters.set(slot, CALL_ID, callId);
        stateWaiters.set(slot, STATE_MASK, awaiting.stateMask());
        stateWaiters.set(slot, IS_WRITE, isWrite ? 1 : 0);
        stateWaiters.set(slot, DEADLINE_NANOS, context.getNowNanos() + WAIT_TIMEOUT_NANOS);
    }

    void addWaiter(ApplyResult.Pending pending, boolean isWrite, Consumer<Reply> callback) {
        addWaiter(pending, ALL_STATES, isWrite, callback);
    }

    private void addWaiter(ApplyResult.Pending pending, int stateMask, boolean isWrite, Consumer<Reply> callback) {
        // This waiter has seen a later state than the queued changes.
        deliverNotifications();
        addWaiter(new Waiter(pending, stateMask, isWrite, callback, context.getNowNanos() + WAIT_TIMEOUT_NANOS, null));
    }

    private void addWaiter(Waiter waiter) {
        long waitKey = waiter.pending().waitKey();
        waitersByKey.add(waitKey, waiter.withNext(waitersByKey.remove(waitKey)));
    }

    /** Queues a change. Call {@link #deliverNotifications} at the end of its log entry. */
    public void addNotification(Effect.NotifyWaiter notification) {
        if (waitersByKey.containsKey(notification.waitKey())) {
            notifications.add(new Notification(
                    notification.waitKey(), ALL_STATES, notification.response().get()));
        }
    }

    /** Like {@link #addNotification}. */
    public void onStateChange(Effect.StateChange change) {
        long waitKey = change.getWaitKey();
        int stateBit = 1 << change.getStateCode();
        int slot = stateWaiters.findSlot(waitKey);
        if (slot != RecordTable.NO_SLOT && (stateWaiters.get(slot, STATE_MASK) & stateBit) != 0) {
            change.writeResponse(workingRow);
            queuedRows.addValue(stateWaiters.get(slot, IS_WRITE));
            queuedRows.addValue(stateWaiters.get(slot, SINK));
            queuedRows.addValue(stateWaiters.get(slot, CALL_ID));
            queuedRows.addRecord(workingRow);
            stateWaiters.removeSlot(slot);
        }
        if (waitersByKey.containsKey(waitKey)) {
            var response = new ResponseRow();
            change.writeResponse(response);
            notifications.add(
                    new Notification(waitKey, stateBit, context.getProtocol().decodeResponse(response)));
        }
    }

    public void deliverNotifications() {
        while (!queuedRows.isEmpty()) {
            boolean isWrite = queuedRows.removeValue() != 0;
            int sink = (int) queuedRows.removeValue();
            long callId = queuedRows.removeValue();
            queuedRows.removeRecord(workingRow);
            gate.sendRow(workingRow, isWrite, sink, callId);
        }
        if (notifications.isEmpty()) {
            return;
        }
        List<Notification> batch = notifications;
        notifications = new ArrayList<>(batch.size());
        batch.forEach(this::notifyWaiters);
    }

    private void notifyWaiters(Notification notification) {
        for (Waiter waiter = waitersByKey.remove(notification.waitKey()); waiter != null; waiter = waiter.next()) {
            MachineResponse response = (waiter.stateMask() & notification.stateMask()) == 0
                    ? null
                    : waiter.pending().resolver().apply(notification.change());
            if (response == null) {
                addWaiter(waiter);
            } else {
                waiter.callback().accept(new Reply.Executed(response));
            }
        }
    }

    public void expireWaiters() {

        failWaiters(context.getNowNanos(), isWrite -> isWrite ? WRITE_TIMED_OUT : READ_TIMED_OUT);
    }

    public void interruptAll() {
        failWaiters(Long.MAX_VALUE, _ -> Reply.Failed.INTERRUPTED);
    }

    private void failWaiters(long maxDeadlineNanos, Function<Boolean, Reply> replyFactory) {
        List<Runnable> failures = new ArrayList<>();
        for (long waitKey : stateWaiters.listIds(slot -> stateWaiters.get(slot, DEADLINE_NANOS) <= maxDeadlineNanos)) {
            int slot = stateWaiters.findSlot(waitKey);
            int sink = stateWaiters.getInt(slot, SINK);
            long callId = stateWaiters.get(slot, CALL_ID);
            Reply reply = replyFactory.apply(stateWaiters.get(slot, IS_WRITE) != 0);
            stateWaiters.removeSlot(slot);
            failures.add(() -> replies.sendReply(sink, callId, reply));
        }
        failures.forEach(Runnable::run);
        for (Waiter first : waitersByKey.removeIf(waiter -> findFirstDeadlineNanos(waiter) <= maxDeadlineNanos)) {
            for (Waiter waiter = first; waiter != null; waiter = waiter.next()) {
                if (waiter.deadlineNanos() <= maxDeadlineNanos) {
                    waiter.callback().accept(replyFactory.apply(waiter.isWrite()));
                } else {
                    addWaiter(waiter);
                }
            }
        }
    }

    private static long findFirstDeadlineNanos(Waiter first) {
        long deadlineNanos = Long.MAX_VALUE;
        for (Waiter waiter = first; waiter != null; waiter = waiter.next()) {
            deadlineNanos = Math.min(deadlineNanos, waiter.deadlineNanos());
        }
        return deadlineNanos;
    }
}
