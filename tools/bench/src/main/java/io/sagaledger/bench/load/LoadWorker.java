package io.sagaledger.bench.load;

import io.netty.channel.EventLoop;
import io.sagaledger.bench.client.ClientConfig;
import io.sagaledger.bench.client.ClientContext;
import io.sagaledger.bench.client.FailoverClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** Advances activities and flushes their clients on one event loop, at each tick. */
public final class LoadWorker {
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

    void runTick() {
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
