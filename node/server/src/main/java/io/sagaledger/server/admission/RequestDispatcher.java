package io.sagaledger.server.admission;

import io.sagaledger.engine.runtime.PaymentRequests;
import io.sagaledger.gateway.Backend;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.replica.Topology;
import io.sagaledger.replica.host.ShardHost;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.server.thread.Actor;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Queues requests for the worker of their shard, and holds the newest settings that the node has seen. Thread-safe. */
public final class RequestDispatcher {
    private static final int ESTIMATED_REQUEST_BYTES = 512;
    private static final long MAX_QUEUED_BYTES = 32L << 20;

    private final Topology topology;
    private final List<Actor<ShardHost>> workers;

    private volatile Settings settings = Settings.EMPTY;

    public RequestDispatcher(Topology topology, List<Actor<ShardHost>> workers) {
        this.topology = topology;
        this.workers = workers;
    }

    /** Queues {@code request}. Follow a burst of calls with {@link #wakeWorkers}. */
    public void submitRequest(Principal principal, Request request, Consumer<Response> callback) {
        int worker = topology.getWorker(request.getShard(topology.sharding()));
        if (!workers.get(worker)
                .offerTask(
                        host -> PaymentRequests.submitRequest(host, principal, request, callback),
                        ESTIMATED_REQUEST_BYTES,
                        MAX_QUEUED_BYTES)) {
            callback.accept(Backend.OVERLOADED);
        }
    }

    public void wakeWorkers() {
        workers.forEach(Actor::wakeThread);
    }

    /** Executes one of the node's own requests with the operator's rights. */
    public CompletableFuture<Response> executeRequest(Request request) {
        CompletableFuture<Response> response = new CompletableFuture<>();
        submitRequest(Principal.OPERATOR, request, response::complete);
        wakeWorkers();
        return response;
    }

    public Settings getSettings() {
        return settings;
    }

    public synchronized void updateSettings(Settings candidate) {
        if (candidate.version() > settings.version()) {
            settings = candidate;
        }
    }
}
