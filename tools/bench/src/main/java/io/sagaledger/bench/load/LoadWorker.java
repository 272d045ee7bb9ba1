package io.sagaledger.bench.load;

import io.netty.channel.EventLoop;
import io.sagaledger.bench.client.Affinity;
import io.sagaledger.bench.client.ClientConfig;
import io.sagaledger.bench.client.ClientContext;
import io.sagaledger.bench.client.FailoverClient;
import io.sagaledger.bench.client.LineStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Advances activities and flushes their clients on one event loop, at each tick. */
public final class LoadWorker {
    private final EventLoop eventLoop;
    private final ClientContext context;

    /** Those with outstanding operations. Most of thousands of banks have none. */
    private final Queue<FailoverClient> activeClients = new ArrayDeque<>();

    private final List<LongConsumer> tickListeners = new ArrayList<>();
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
        return new FailoverClient(eventLoop, context, config, context.health()::markFailed, activeClients::add);
    }

    /** Creates a client whose timeouts do not make the other clients avoid a node. */
    public FailoverClient createIsolatedClient(ClientConfig config) {
        return new FailoverClient(eventLoop, context, config, (_, _) -> {}, activeClients::add);
    }

    public LineStream createStream(String token, Affinity affinity, LineStream.Listener listener) {
        return new LineStream(eventLoop, context, token, affinity, listener);
    }

    /** Runs {@code task} at every tick from now on, before the clients are flushed. Unlike an activity, it leaves the worker idle. */
    public void addTickListener(LongConsumer task) {
        eventLoop.execute(() -> tickListeners.add(task));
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

    void runTick() {
        try {
            long nowNanos = System.nanoTime();
            activities.removeIf(activity -> activity.advanceTo(nowNanos));
            tickListeners.forEach(listener -> listener.accept(nowNanos));
            for (int count = activeClients.size(); count > 0; count--) {
                FailoverClient client = activeClients.remove();
                if (!client.flushConnections(nowNanos)) {
                    activeClients.add(client);
                }
            }
            if (activities.isEmpty() && activeClients.isEmpty()) {
                idleFutures.forEach(future -> future.complete(null));
                idleFutures.clear();
            }
        } catch (RuntimeException | Error failure) {
            idleFutures.forEach(future -> future.completeExceptionally(failure));
            activities.clear();
        }
    }
}
