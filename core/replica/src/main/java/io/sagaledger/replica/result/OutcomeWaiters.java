package io.sagaledger.replica.result;

import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.Effect;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.Refusal;
import io.sagaledger.replica.routing.Reply;
import io.sagaledger.replica.worker.HostContext;
import io.sagaledger.replica.worker.IdMap;
import io.sagaledger.replica.worker.Prefetch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Delays the reply to a request whose result is {@link ApplyResult.Pending} until a notification resolves it. */
public final class OutcomeWaiters {
    /** Exceeds the longest timeout that a request may have plus the 30 s within which it then finishes. */
    private static final long WAIT_TIMEOUT_NANOS = 56_000_000_000L;

    private static final int KEY_FILTER_BITS = 1 << 16;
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

    private record Notification(long waitKey, MachineResponse change) {}

    private final HostContext context;
    private final IdMap<Waiter> waitersByKey = new IdMap<>();
    /** Has the bit of every key with a waiter, and of some others. Four of five sagas have none, which a few cache lines then show. */
    private final long[] keyFilter = new long[KEY_FILTER_BITS / Long.SIZE];

    private List<Notification> notifications = new ArrayList<>();

    /** Keeps the compiler from eliminating the reads of {@link #prefetchWaiters}. */
    @SuppressWarnings("unused")
    private long prefetchSink;

    public OutcomeWaiters(HostContext context) {
        this.context = context;
    }

    void addWaiter(ApplyResult.Pending pending, boolean isWrite, Consumer<Reply> callback) {
        // This waiter has seen a later state than the queued changes.
        deliverNotifications();
        addWaiter(pending, isWrite, callback, context.getNowNanos() + WAIT_TIMEOUT_NANOS);
    }

    private void addWaiter(ApplyResult.Pending pending, boolean isWrite, Consumer<Reply> callback, long deadlineNanos) {
        long waitKey = pending.waitKey();
        addToFilter(waitKey);
        waitersByKey.add(waitKey, new Waiter(pending, isWrite, callback, deadlineNanos, waitersByKey.remove(waitKey)));
    }

    /** Queues a change. Call {@link #deliverNotifications} at the end of its log entry. */
    public void addNotification(Effect.NotifyWaiter notification) {
        long waitKey = notification.waitKey();
        if ((keyFilter[getFilterIndex(waitKey)] & (1L << (int) waitKey)) != 0 && waitersByKey.containsKey(waitKey)) {
            notifications.add(new Notification(waitKey, notification.response().get()));
        }
    }

    public void deliverNotifications() {
        if (notifications.isEmpty()) {
            return;
        }
        List<Notification> batch = notifications;
        notifications = new ArrayList<>(batch.size());
        prefetchWaiters(batch);
        for (Notification notification : batch) {
            notifyWaiters(notification.waitKey(), notification.change());
        }
    }

    /** A waiter and its callback have left the cache. In these short loops their misses overlap. */
    private void prefetchWaiters(List<Notification> batch) {
        @Nullable Waiter[] waiters = new Waiter[batch.size()];
        for (int index = 0; index < waiters.length; index++) {
            waiters[index] = waitersByKey.get(batch.get(index).waitKey());
        }
        long sum = 0;
        for (Waiter waiter : waiters) {
            sum += waiter == null
                    ? 0
                    : Prefetch.readObject(waiter.callback())
                            + Prefetch.readObject(waiter.pending().resolver());
        }
        prefetchSink = sum;
    }

    private void notifyWaiters(long waitKey, MachineResponse change) {
        for (Waiter waiter = waitersByKey.remove(waitKey); waiter != null; waiter = waiter.next()) {
            MachineResponse response = waiter.pending().resolver().apply(change);
            if (response == null) {
                addWaiter(waiter.pending(), waiter.isWrite(), waiter.callback(), waiter.deadlineNanos());
            } else {
                waiter.callback().accept(new Reply.Executed(response));
            }
        }
    }

    private void addToFilter(long waitKey) {
        keyFilter[getFilterIndex(waitKey)] |= 1L << (int) waitKey;
    }

    private static int getFilterIndex(long waitKey) {
        return ((int) waitKey & (KEY_FILTER_BITS - 1)) / Long.SIZE;
    }

    public void expireWaiters() {
        Arrays.fill(keyFilter, 0);
        waitersByKey.forEachId(this::addToFilter);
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
