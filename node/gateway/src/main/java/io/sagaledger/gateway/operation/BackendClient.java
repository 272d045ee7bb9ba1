package io.sagaledger.gateway.operation;

import io.netty.util.concurrent.EventExecutor;
import io.sagaledger.gateway.RequestChannel;
import io.sagaledger.gateway.RowChannel;
import io.sagaledger.gateway.http.FlushQueue;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.ResponseCodec;
import io.sagaledger.model.api.RequestFormat;
import io.sagaledger.model.operation.cluster.FencedWrite;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.RequestRow;
import io.sagaledger.replica.machine.RequestSource;
import io.sagaledger.replica.machine.ResponseRow;
import io.sagaledger.replica.machine.Sharding;
import io.sagaledger.replica.routing.ClientSink;
import io.sagaledger.replica.worker.IdMap;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Submits the requests of one event loop, and flushes them when that event loop has processed its input. */
public final class BackendClient implements RequestSubmitter {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    /** Estimates the time that a read thread spends on one record of a scan. */
    private static final long SCAN_NANOS_PER_RECORD = 100;

    /** The same for a scan that decodes only the participant columns. */
    private static final long COLUMN_SCAN_NANOS_PER_RECORD = 60;

    /** The request ids of callbacks start above those of {@link #openRowChannel}. */
    private static final long FIRST_CALLBACK_ID = 1L << 62;

    private final Sharding sharding;
    private final RequestRow requestRow = new RequestRow();
    private final IdMap<Consumer<Response>> callbacks = new IdMap<>();
    private final RequestChannel channel;
    private final ParticipantQueues queues;
    private final FlushQueue.Flush channelFlush;
    private final EventExecutor eventLoop;
    private @Nullable ClientSink rowReceiver;
    private long nextCallbackId = FIRST_CALLBACK_ID;

    public BackendClient(GatewayContext gateway, EventExecutor eventLoop, FlushQueue flushQueue) {
        this.queues = gateway.queues();
        this.sharding = new Sharding(gateway.config().shardCount());
        this.eventLoop = eventLoop;
        this.channel = gateway.backend().openChannel(eventLoop, new Receiver());
        this.channelFlush = flushQueue.createFlush(channel::flushRequests);
    }

    EventExecutor getEventLoop() {
        return eventLoop;
    }

    /** Returns the channel for requests without a callback, whose responses {@code receiver} gets. */
    RowChannel openRowChannel(ClientSink receiver) {
        rowReceiver = receiver;
        return this::submitRow;
    }

    private void submitRow(RequestRow request, long requestId) {
        channel.submitRow(request, requestId);
        channelFlush.scheduleFlush();
    }

    private void submitWithCallback(
            Principal principal, Request request, RequestSource source, Consumer<Response> callback) {
        requestRow.setBody(request, RequestFormat.INSTANCE);
        requestRow.setEnvelope(principal, request, request.getShard(sharding));
        // A fenced write would miss its deadline in a long queue.
        requestRow.setSource(request instanceof FencedWrite ? RequestSource.SINGLE_REQUEST : source);
        callbacks.add(nextCallbackId, callback);
        submitRow(requestRow, nextCallbackId++);
    }

    private final class Receiver implements ClientSink {
        @Override
        public void sendRow(long requestId, ResponseRow response) {
            if (requestId < FIRST_CALLBACK_ID) {
                Objects.requireNonNull(rowReceiver).sendRow(requestId, response);
            } else {
                runCallback(requestId, ResponseCodec.decodeRow(response));
            }
        }

        @Override
        public void sendResponse(long requestId, MachineRequest request, MachineResponse response) {
            if (requestId < FIRST_CALLBACK_ID) {
                Objects.requireNonNull(rowReceiver).sendResponse(requestId, request, response);
            } else {
                runCallback(requestId, (Response) response);
            }
        }

        private void runCallback(long requestId, Response response) {
            Objects.requireNonNull(callbacks.remove(requestId)).accept(response);
        }
    }

    @Override
    public void submitRequest(Principal principal, Request request, Consumer<Response> callback) {
        submitRequest(principal, request, RequestSource.SINGLE_REQUEST, callback);
    }

    /** Returns a submitter whose requests wait in the queues of {@code source}. */
    public RequestSubmitter createSubmitter(RequestSource source) {
        return (principal, request, callback) -> submitRequest(principal, request, source, callback);
    }

    private void submitRequest(
            Principal principal, Request request, RequestSource source, Consumer<Response> callback) {
        long delayNanos = request.replaysHistory() ? queues.getQueue(principal).reserveReplayPage() : 0;
        if (delayNanos == 0) {
            submitNow(principal, request, source, callback);
        } else {
            var _ = eventLoop.schedule(
                    () -> submitNow(principal, request, source, callback), delayNanos, TimeUnit.NANOSECONDS);
        }
    }

    /** Submits a request of the node itself, for which no participant is charged. */
    public void submitNodeRequest(Request request, Consumer<Response> callback) {
        submitWithCallback(Principal.OPERATOR, request, RequestSource.SINGLE_REQUEST, callback);
    }

    private void submitNow(Principal principal, Request request, RequestSource source, Consumer<Response> callback) {
        submitWithCallback(
                principal,
                request,
                source,
                request.getWorkClass().isWrite() ? callback : measurePageTime(principal, callback));
    }

    private Consumer<Response> measurePageTime(Principal principal, Consumer<Response> callback) {
        ParticipantQueue queue = queues.getQueue(principal);
        return response -> {
            if (countRecords(response) == 0) {
                callback.accept(response);
                return;
            }
            // Elapsed time would also charge the wait for a core.
            long startNanos = THREADS.getCurrentThreadCpuTime();
            callback.accept(response);
            // A filter that matches nothing must not let an export or a replay occupy the read threads.
            long scanNanos = switch (response) {
                case Response.ExportPage page -> SCAN_NANOS_PER_RECORD * page.scannedCount();
                case Response.EventPage page -> COLUMN_SCAN_NANOS_PER_RECORD * page.scannedCount();
                default -> 0;
            };
            queue.recordPageTime(Math.max(scanNanos, THREADS.getCurrentThreadCpuTime() - startNanos));
        };
    }

    private static int countRecords(Response response) {
        return switch (response) {
            case Response.EntryPage page -> page.entries().size();
            case Response.FoundTerms found -> found.terms().size();
            case Response.ExportPage page ->
                1
                        + page.transfers().size()
                        + page.entries().size()
                        + page.balances().size();
            case Response.EventPage page -> Math.max(page.transfers().size(), Math.min(1, page.scannedCount()));
            case Response.HoldPage page -> page.holds().size();
            case Response.AuditRecords page -> page.records().size();
            case Response.AccountPage page -> page.accounts().size();
            case Response.Accounts list -> list.accounts().size();
            default -> 0;
        };
    }
}
