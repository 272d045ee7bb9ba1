package io.sagaledger.server.approval;

import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.concurrent.Executor;

/**
 * Bounds the descriptors of all endpoints' connections and name lookups. At the limit, the connection that has been idle longest is
 * closed before another opens. Thread-safe.
 */
final class ConnectionBudget {
    private record Waiter(Executor executor, Runnable task) {}

    private final int maxCount;
    private final SequencedSet<Channel> idleChannels = new LinkedHashSet<>();
    private final Queue<Waiter> waiters = new ArrayDeque<>();
    private int usedCount;

    ConnectionBudget(int maxCount) {
        this.maxCount = maxCount;
    }

    /** Runs {@code task} once a descriptor is its own. The caller runs on {@code executor}, and later calls {@link #releaseDescriptor}. */
    void acquireDescriptor(Executor executor, Runnable task) {
        Channel evicted = null;
        boolean isAcquired;
        synchronized (this) {
            isAcquired = usedCount < maxCount;
            if (isAcquired) {
                usedCount++;
            } else {
                waiters.add(new Waiter(executor, task));
                evicted = idleChannels.isEmpty() ? null : idleChannels.removeFirst();
            }
        }
        if (isAcquired) {
            task.run();
        } else if (evicted != null) {
            var _ = evicted.close();
        }
    }

    void releaseDescriptor() {
        Waiter waiter;
        synchronized (this) {
            waiter = waiters.poll();
            usedCount -= waiter == null ? 1 : 0;
        }
        if (waiter != null) {
            waiter.executor().execute(waiter.task());
        }
    }

    /** Returns false if another connection waits for a descriptor, so that the caller must close {@code channel}. */
    synchronized boolean tryAddIdleChannel(Channel channel) {
        return waiters.isEmpty() && idleChannels.add(channel);
    }

    /** Returns false if {@code channel} has been evicted. */
    synchronized boolean removeIdleChannel(Channel channel) {
        return idleChannels.remove(channel);
    }

    synchronized int getUsedCount() {
        return usedCount;
    }
}
