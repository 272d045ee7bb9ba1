package io.sagaledger.replica.result;

import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.Effect;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.Refusal;
import io.sagaledger.replica.routing.Reply;
import io.sagaledger.replica.worker.HostContext;
import io.sagaledger.replica.worker.IdMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Delays the reply to a request whose result is {@link ApplyResult.Pending} until a notification resolves it. */
public final class OutcomeWaiters {
    /** Exceeds the longest timeout that a request may have plus the 30 s within which it then finishes. */
    private static final long WAIT_TIMEOUT_NANOS = 56_000_000_000L;

    private static final Reply READ_TIMED_OUT =
            Reply.createRefusal(Refusal.Kind.OUTCOME_UNKNOWN, "The read has no result yet. Repeat it to keep waiting.");
    private static final Reply WRITE_TIMED_OUT = Reply.createRefusal(
            Refusal.Kind.OUTCOME_UNKNOWN,
            "The request is committed but has no outcome yet. Repeat it to keep waiting.");

    /** A list of the waiters of one key, from the newest. */
    private record Waiter(
            ApplyResult.Pending pending,
            boolean isWrite,
            Consumer<Reply> callback,
            long deadlineNanos,
            @Nullable Waiter next) {}

    private final HostContext context;
    private final IdMap<Waiter> waitersByKey = new IdMap<>();

    public OutcomeWaiters(HostContext context) {
        this.context = context;
    }

    void addWaiter(ApplyResult.Pending pending, boolean isWrite, Consumer<Reply> callback) {
        addWaiter(pending, isWrite, callback, context.getNowNanos() + WAIT_TIMEOUT_NANOS);
    }

    private void addWaiter(ApplyResult.Pending pending, boolean isWrite, Consumer<Reply> callback, long deadlineNanos) {
        long waitKey = pending.waitKey();
        waitersByKey.add(waitKey, new Waiter(pending, isWrite, callback, deadlineNanos, waitersByKey.remove(waitKey)));
    }

    public void notifyWaiters(Effect.NotifyWaiter notification) {
        Waiter first = waitersByKey.remove(notification.waitKey());
        if (first == null) {
            return;
        }
        MachineResponse change = notification.response().get();
        for (Waiter waiter = first; waiter != null; waiter = waiter.next()) {
            MachineResponse response = waiter.pending().resolver().apply(change);
            if (response == null) {
                addWaiter(waiter.pending(), waiter.isWrite(), waiter.callback(), waiter.deadlineNanos());
            } else {
                waiter.callback().accept(new Reply.Executed(response));
            }
        }
    }

    public void expireWaiters() {
        failWaiters(context.getNowNanos(), waiter -> waiter.isWrite() ? WRITE_TIMED_OUT : READ_TIMED_OUT);
    }

    public void interruptAll() {
        failWaiters(Long.MAX_VALUE, _ -> Reply.Failed.INTERRUPTED);
    }

    private void failWaiters(long maxDeadlineNanos, Function<Waiter, Reply> replyFactory) {
        for (Waiter first : waitersByKey.removeIf(waiter -> findFirstDeadlineNanos(waiter) <= maxDeadlineNanos)) {
            for (Waiter waiter = first; waiter != null; waiter = waiter.next()) {
                if (waiter.deadlineNanos() <= maxDeadlineNanos) {
                    waiter.callback().accept(replyFactory.apply(waiter));
                } else {
                    addWaiter(waiter.pending(), waiter.isWrite(), waiter.callback(), waiter.deadlineNanos());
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
