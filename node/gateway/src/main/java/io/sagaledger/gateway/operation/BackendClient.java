package io.sagaledger.gateway.operation;

import io.netty.util.concurrent.EventExecutor;
import io.sagaledger.gateway.Backend;
import io.sagaledger.gateway.RequestChannel;
import io.sagaledger.gateway.RowChannel;
import io.sagaledger.gateway.http.FlushQueue;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.routing.ClientSink;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Submits the requests of one event loop, and flushes them when that event loop has processed its input. */
public final class BackendClient implements RequestSubmitter {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    /** Estimates the time that a read thread spends on one record of a scan. */
    private static final long SCAN_NANOS_PER_RECORD = 100;

    /** The same for a scan that decodes only the participant columns. */
    private static final long COLUMN_SCAN_NANOS_PER_RECORD = 60;

    private final RequestChannel channel;
    private final ParticipantQueues queues;
    private final FlushQueue.Flush channelFlush;
    private final EventExecutor eventLoop;

    public BackendClient(Backend backend, ParticipantQueues queues, EventExecutor eventLoop, FlushQueue flushQueue) {
        this.queues = queues;
        this.eventLoop = eventLoop;
        this.channel = backend.openChannel(eventLoop);
        this.channelFlush = flushQueue.createFlush(channel::flushRequests);
    }

    EventExecutor getEventLoop() {
        return eventLoop;
    }

    /** Returns the channel for rows, which flushes like that for objects. The caller charges a read. */
    RowChannel openRowChannel(ClientSink receiver) {
        RowChannel rows = channel.openRowChannel(receiver);
        return (request, requestId) -> {
            rows.submitRow(request, requestId);
            channelFlush.scheduleFlush();
        };
    }

    @Override
    public void submitRequest(Principal principal, Request request, Consumer<Response> callback) {
        if (request.getLegCount() > 0) {
            queues.getQueue(principal).chargeLegs(request.getLegCount());
        }
        long delayNanos = request.replaysHistory() ? queues.getQueue(principal).reserveReplayPage() : 0;
        if (delayNanos == 0) {
            submitNow(principal, request, callback);
        } else {
            var _ = eventLoop.schedule(() -> submitNow(principal, request, callback), delayNanos, TimeUnit.NANOSECONDS);
        }
    }

    /** Submits a request of the node itself, for which no participant is charged. */
    public void submitNodeRequest(Request request, Consumer<Response> callback) {
        channel.submitRequest(Principal.OPERATOR, request, callback);
        channelFlush.scheduleFlush();
    }

    private void submitNow(Principal principal, Request request, Consumer<Response> callback) {
        channel.submitRequest(
                principal, request, request.getWorkClass().isWrite() ? callback : chargeRead(principal, callback));
        channelFlush.scheduleFlush();
    }

    private Consumer<Response> chargeRead(Principal principal, Consumer<Response> callback) {
        ParticipantQueue queue = queues.getQueue(principal);
        queue.chargeRead();
        return response -> {
            int recordCount = countRecords(response);
            if (recordCount == 0) {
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
            queue.chargePage(recordCount, Math.max(scanNanos, THREADS.getCurrentThreadCpuTime() - startNanos));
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
