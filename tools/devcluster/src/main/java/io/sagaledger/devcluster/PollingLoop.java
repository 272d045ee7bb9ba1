package io.sagaledger.devcluster;

import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Makes an event loop sleep once per tick, then read its sockets and deliver what is due. Waking up for each packet and each timer cost
 * as much as forwarding (journal/edge-costs.md). Without queued data, the loop waits for its sockets as usual. Confined to that event loop.
 */
final class PollingLoop {
    /** Data that waits for its delay. */
    interface DelayQueue {
        /** Sends what is due at {@code nowNanos}, and returns whether data remains. */
        boolean deliverDueData(long nowNanos);
    }

    private final EventExecutor eventLoop;
    private final long tickNanos;
    private final List<DelayQueue> activeQueues = new ArrayList<>();
    private final Runnable tickAction = this::runTick;
    private boolean ticking;

    PollingLoop(EventExecutor eventLoop, long tickNanos) {
        this.eventLoop = eventLoop;
        this.tickNanos = tickNanos;
    }

    /** Serves {@code queue}, which has just got its first data, at each tick until it is empty. */
    void activateQueue(DelayQueue queue) {
        activeQueues.add(queue);
        if (!ticking) {
            scheduleTick();
        }
    }

    private void scheduleTick() {
        ticking = true;
        // Unlike execute, schedule lets the event loop poll its sockets before it runs the task.
        var _ = eventLoop.schedule(tickAction, 0, TimeUnit.NANOSECONDS);
    }

    private void runTick() {
        long nowNanos = System.nanoTime();
        int keptCount = 0;
        for (int index = 0; index < activeQueues.size(); index++) {
            DelayQueue queue = activeQueues.get(index);
            if (queue.deliverDueData(nowNanos)) {
                activeQueues.set(keptCount++, queue);
            }
        }
        activeQueues.subList(keptCount, activeQueues.size()).clear();
        ticking = false;
        if (keptCount > 0) {
            // Ticks are multiples of tickNanos, like the usual delays, so that data is due at about the same point of a
            // later tick.
            LockSupport.parkNanos(Math.ceilDiv(nowNanos, tickNanos) * tickNanos - System.nanoTime());
            scheduleTick();
        }
    }
}
