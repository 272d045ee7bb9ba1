package io.sagaledger.bench.load;

import io.netty.channel.EventLoop;
import io.sagaledger.bench.client.ClientConfig;
import io.sagaledger.bench.client.ClientContext;
import io.sagaledger.bench.client.FailoverClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Advances activities and flushes their clients on one event loop, at intervals. */
public final class LoadWorker {
    /** A longer interval means fewer system calls on both sides. It is added to the mean measured latency. */
    private static final long TICK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** The interval doubles after an iteration of the event loop that took longer than this. */
    private static final long BUSY_ITERATION_NANOS = TimeUnit.MICROSECONDS.toNanos(400);

    private final EventLoop eventLoop;
    private final ClientContext context;
    private final List<FailoverClient> clients = new CopyOnWriteArrayList<>();
    private final List<Activity> activities = new ArrayList<>();
    private final List<CompletableFuture<@Nullable Void>> idleFutures = new ArrayList<>();
    private final FailoverClient bulkClient;
    private final FailoverClient bulkClientWithSteps;

    LoadWorker(EventLoop eventLoop, ClientContext context) {
        this.eventLoop = eventLoop;
        this.context = context;
        bulkClient = createClient(BulkJob.createClientConfig(context.cluster().getOperatorToken(), false));
        bulkClientWithSteps =
                createClient(BulkJob.createClientConfig(context.cluster().getOperatorToken(), true));
        scheduleTick(TICK_INTERVAL_NANOS);
    }

    public EventLoop getEventLoop() {
        return eventLoop;
    }

    /** Returns the operator's client for the unmeasured work before and after the load. */
    public FailoverClient getBulkClient() {
        return bulkClient;
    }

    FailoverClient getBulkClientWithSteps() {
        return bulkClientWithSteps;
    }

    public FailoverClient createClient(ClientConfig config) {
        return addClient(new FailoverClient(eventLoop, context, config, context.health()::markFailed));
    }

    /** Creates a client whose timeouts do not make the other clients avoid a node. */
    public FailoverClient createIsolatedClient(ClientConfig config) {
        return addClient(new FailoverClient(eventLoop, context, config, (_, _) -> {}));
    }

    private FailoverClient addClient(FailoverClient client) {
        clients.add(client);
        return client;
    }

    /** Returns a future that completes when this worker has no activity and no outstanding operation. */
    public CompletableFuture<@Nullable Void> startActivity(Activity activity) {
        var idleFuture = new CompletableFuture<@Nullable Void>();
        eventLoop.execute(() -> {
            activities.add(activity);
            idleFutures.add(idleFuture);
        });
        return idleFuture;
    }

    /**
     * Sleeps inside a task instead of in the selector, so that the sockets are read once per tick and the number of
     * wake-ups does not depend on how the nodes batch their results. Deadlines are multiples of the
     * interval, so workers that share an event loop share one sleep.
     */
    private void scheduleTick(long intervalNanos) {
        long startNanos = System.nanoTime();
        long deadlineNanos = (Math.floorDiv(startNanos, intervalNanos) + 1) * intervalNanos;
        Runnable tick = () -> {
            long nowNanos = System.nanoTime();
            LockSupport.parkNanos(deadlineNanos - nowNanos);
            scheduleTick(nowNanos - startNanos > BUSY_ITERATION_NANOS ? 2 * TICK_INTERVAL_NANOS : TICK_INTERVAL_NANOS);
            runTick();
        };
        // Unlike execute, schedule lets the event loop poll its sockets before it runs the task.
        var _ = eventLoop.schedule(tick, 0, TimeUnit.NANOSECONDS);
    }

    private void runTick() {
        try {
            long nowNanos = System.nanoTime();
            activities.removeIf(activity -> activity.advanceTo(nowNanos));
            int outstandingCount = 0;
            for (FailoverClient client : clients) {
                client.flushConnections(nowNanos);
                outstandingCount += client.getOutstandingCount();
            }
            if (activities.isEmpty() && outstandingCount == 0) {
                idleFutures.forEach(future -> future.complete(null));
                idleFutures.clear();
            }
        } catch (RuntimeException | Error failure) {
            idleFutures.forEach(future -> future.completeExceptionally(failure));
            activities.clear();
        }
    }
}
