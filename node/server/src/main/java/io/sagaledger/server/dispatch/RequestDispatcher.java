package io.sagaledger.server.dispatch;

import io.sagaledger.engine.runtime.PaymentRequests;
import io.sagaledger.gateway.Backend;
import io.sagaledger.gateway.RequestChannel;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.replica.Topology;
import io.sagaledger.replica.host.ShardHost;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.WorkClass;
import io.sagaledger.replica.routing.ClientSink;
import io.sagaledger.server.thread.Actor;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Queues requests for the worker of their shard, and holds the newest settings that the node has seen. Thread-safe. */
public final class RequestDispatcher {
    private static final int ESTIMATED_REQUEST_BYTES = 512;
    private static final long MAX_QUEUED_BYTES = 32L << 20;

    /** About the CPU time that an API thread spends on a request, so that the interval at most doubles the time of a burst. */
    private static final long POLL_INTERVAL_NANOS_PER_REQUEST = 2_000;

    /** Beyond this, the interval grows more slowly, because doubling it saves only a tenth of the thread's time (journal/edge-costs.md). */
    private static final long BUSY_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    private static final long BUSY_POLL_INTERVAL_NANOS_PER_REQUEST = 800;
    private static final long MAX_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(8);
    private static final Response STOPPING =
            new Response.Problem(ErrorCode.NO_QUORUM, "The node is shutting down. The request had no effect.");
    private static final Response RECOVERING = new Response.Problem(
            ErrorCode.NO_QUORUM,
            "The node has started, and the cluster has not resumed yet. The request had no effect.");
    private static final Response STALLED =
            new Response.Problem(ErrorCode.NO_QUORUM, "A thread of this node has stalled. The request had no effect.");

    private final Topology topology;
    private final List<Actor<ShardHost>> workers;
    private final List<ResponseOutbox> outboxes;

    /** The requests of API threads, from the flush of their batch until their response is delivered. */
    private final AtomicInteger openRequestCount = new AtomicInteger();

    private volatile Settings settings = Settings.EMPTY;
    private volatile boolean stopping;
    private volatile boolean stalled;
    private volatile boolean recovering;

    public RequestDispatcher(Topology topology, List<Actor<ShardHost>> workers) {
        this.topology = topology;
        this.workers = workers;
        this.outboxes =
                Stream.generate(ResponseOutbox::new).limit(workers.size()).toList();
    }

    public RequestChannel openChannel(Executor eventLoop, ClientSink receiver) {
        return new BatchingChannel(this, eventLoop, outboxes, receiver);
    }

    /** Passes the responses that {@code worker} has produced to the API threads. Call it on that worker's thread, after each cycle. */
    public void flushResponses(int worker) {
        outboxes.get(worker).flushResponses();
    }

    /** Executes one of the node's own requests with the operator's rights. */
    public CompletableFuture<Response> executeRequest(Request request) {
        CompletableFuture<Response> response = new CompletableFuture<>();
        if (!offerTask(
                getWorker(request),
                host -> PaymentRequests.submitRequest(host, Principal.OPERATOR, request, response::complete),
                1)) {
            response.complete(Backend.OVERLOADED);
        }
        return response;
    }

    /** Refuses all further requests of API threads, so that clients move to another node. */
    public void refuseNewRequests() {
        stopping = true;
    }

    /** Refuses the requests of API threads while they could wait for a stalled thread. */
    public void setStalled(boolean stalled) {
        this.stalled = stalled;
    }

    /** Sets whether this node waits for the cluster to resume after its start. Routing the clients' retries would then only delay the recovery. */
    public void setRecovering(boolean recovering) {
        this.recovering = recovering;
    }

    boolean awaitsRecovery(WorkClass workClass, boolean confirmed) {
        return recovering && confirmed && workClass != WorkClass.CONTROL_READ && workClass != WorkClass.CONTROL_WRITE;
    }

    void refuseUnrecovered(RequestBatch batch) {
        openRequestCount.addAndGet(batch.getRequestCount());
        batch.refuseRequests(RECOVERING);
    }

    public boolean isStopping() {
        return stopping;
    }

    public boolean hasOpenRequests() {
        return openRequestCount.get() > 0;
    }

    /** Returns the least time between two cycles of an API thread. Requests and responses of that time share their system calls. */
    public long getApiPollIntervalNanos() {
        int requestCount = openRequestCount.get();
        return Math.min(
                POLL_INTERVAL_NANOS_PER_REQUEST * requestCount,
                Math.clamp(
                        BUSY_POLL_INTERVAL_NANOS_PER_REQUEST * requestCount,
                        BUSY_POLL_INTERVAL_NANOS,
                        MAX_POLL_INTERVAL_NANOS));
    }

    public Settings getSettings() {
        return settings;
    }

    public synchronized void updateSettings(Settings candidate) {
        if (candidate.version() > settings.version()) {
            settings = candidate;
        }
    }

    private int getWorker(Request request) {
        return getWorker(request.getShard(topology.sharding()));
    }

    int getWorker(int shard) {
        return topology.getWorker(shard);
    }

    void submitBatch(int worker, RequestBatch batch) {
        openRequestCount.addAndGet(batch.getRequestCount());
        if (stopping || stalled) {
            batch.refuseRequests(stopping ? STOPPING : STALLED);
        } else if (!offerTask(worker, batch::submitRequests, batch.getRequestCount())) {
            batch.refuseRequests(Backend.OVERLOADED);
        }
    }

    void recordResponses(int responseCount) {
        openRequestCount.addAndGet(-responseCount);
    }

    private boolean offerTask(int worker, Consumer<ShardHost> task, int requestCount) {
        Actor<ShardHost> actor = workers.get(worker);
        boolean queued = actor.offerTask(task, ESTIMATED_REQUEST_BYTES * requestCount, MAX_QUEUED_BYTES);
        actor.wakeThread();
        return queued;
    }
}
