package io.sagaledger.gateway.api;

import io.netty.buffer.ByteBuf;
import io.sagaledger.gateway.http.ContentQueue;
import io.sagaledger.gateway.http.Exchange;
import io.sagaledger.gateway.http.ExchangeListener;
import io.sagaledger.gateway.http.RequestHead;
import io.sagaledger.gateway.http.RequestMemory;
import io.sagaledger.gateway.json.ApiException;
import io.sagaledger.gateway.json.Fields;
import io.sagaledger.gateway.operation.ParticipantQueue;
import io.sagaledger.memory.MemoryBudget;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.FieldSet;

/**
 * Decides when a batch starts. Once a response has started, nginx forwards no more of its request, and proxies written in
 * Go drop parts of it. A batch therefore runs only after its whole body has arrived if it has a known length that can be
 * buffered, or if a proxy has forwarded it. Any other batch runs while it arrives.
 */
final class BatchOpener implements ExchangeListener {
    private static final long MAX_BUFFERED_BYTES = 64 << 20;
    /** Leaves most of one request's share of the budget to the batch's results. */
    private static final int BUDGET_TO_BUFFER_RATIO = 8;

    private final LoopContext context;
    private final ApiRequest request;
    private final Exchange exchange;
    private final RequestMemory memory;
    private final boolean includeSteps;
    private final long maxBufferedBytes;
    private final ContentQueue body = new ContentQueue();
    private final BatchFormatCheck formatCheck = new BatchFormatCheck();
    private final MemoryWaiter memoryWaiter;
    private long reservedContentBytes;

    private BatchOpener(LoopContext context, ApiRequest request) {
        Fields fields = context.clearFields();
        fields.putQuery(request.query(), FieldSet.of(Field.STEPS));
        this.context = context;
        this.request = request;
        this.exchange = request.exchange();
        this.memory = exchange.getMemory();
        this.includeSteps = fields.getBooleanOrDefault(Field.STEPS, false);
        MemoryBudget budget = context.gateway().config().memoryBudget();
        this.maxBufferedBytes = Math.min(
                MAX_BUFFERED_BYTES,
                Math.min(budget.getMaxCapacityBytes(), 2 * budget.getCapacityBytes()) / BUDGET_TO_BUFFER_RATIO);
        ParticipantQueue queue =
                context.gateway().queues().getQueue(request.credential().principal());
        this.memoryWaiter = new MemoryWaiter(context, this::startBuffering, queue, memory, true);
    }

    static void openBatch(LoopContext context, ApiRequest request) {
        new BatchOpener(context, request).selectMode();
    }

    private void selectMode() {
        RequestHead head = exchange.getHead();
        boolean lengthKnown = head.contentLength() != RequestHead.UNKNOWN_LENGTH;
        boolean tooLarge = head.contentLength() > maxBufferedBytes;
        boolean buffered = !head.incremental() && (head.forwarded() || (lengthKnown && !tooLarge));
        if (buffered && tooLarge) {
            throw createSizeViolation();
        }
        long maxLineBytes = context.gateway().config().limits().maxLineBytes();
        long lineBytes = lengthKnown ? Math.min(maxLineBytes, head.contentLength()) : maxLineBytes;
        if (!memory.tryRetainBytes(BatchStream.estimateBufferBytes(head, lineBytes))) {
            throw MemoryWaiter.createRefusal();
        }
        if (buffered) {
            exchange.setCloseAction(memoryWaiter::cancelRetry);
            if (!tryStartBuffering()) {
                if (!memoryWaiter.hasRoomToWait()) {
                    throw MemoryWaiter.createRefusal();
                }
                exchange.suspendIdleTimeout();
                memoryWaiter.scheduleRetry();
            }
        } else if (exchange.tryReserveInputWindow() && hasRoomForLines(0)) {
            new BatchStream(context, request, includeSteps, body).startStreaming();
        } else {
            throw MemoryWaiter.createRefusal();
        }
    }

    private void startBuffering() {
        if (!tryStartBuffering()) {
            memoryWaiter.scheduleRetry();
        }
    }

    private boolean tryStartBuffering() {
        if (!tryReserveContent(Math.max(0, exchange.getHead().contentLength()))) {
            return false;
        }
        memoryWaiter.resetDelay();
        exchange.enlargeInputWindow();
        exchange.setListener(this);
        return true;
    }

    @Override
    public void onContent(ByteBuf content) {
        long contentBytes = body.getQueuedBytes() + content.readableBytes();
        formatCheck.checkContent(content);
        ApiException violation = formatCheck.getViolation();
        if (violation != null) {
            context.responder().sendResult(exchange, violation);
        } else if (contentBytes > maxBufferedBytes) {
            context.responder().sendResult(exchange, createSizeViolation());
        } else if (contentBytes > reservedContentBytes && !tryReserveContent(contentBytes)) {
            // Partly buffered batches that waited for each other's memory would wait for ever.
            context.responder().sendResult(exchange, MemoryWaiter.createRefusal());
        } else {
            body.addContent(content);
        }
    }

    @Override
    public void onRequestEnd() {
        new BatchStream(context, request, includeSteps, body).startBuffered();
    }

    private boolean tryReserveContent(long contentBytes) {
        long addedBytes = ContentQueue.estimateBytes(contentBytes) - ContentQueue.estimateBytes(reservedContentBytes);
        if (!hasRoomForLines(addedBytes) || !memory.tryRetainBytes(addedBytes)) {
            return false;
        }
        reservedContentBytes = contentBytes;
        return true;
    }

    /** Batches whose buffers left no room for a line could never finish. */
    private boolean hasRoomForLines(long addedBytes) {
        return memory.getReservation().hasRoom(addedBytes + 2 * ResultSize.MAX_BYTES);
    }

    private ApiException createSizeViolation() {
        return ApiException.of(
                413,
                "body_too_large",
                "a batch sent through a proxy is limited to " + maxBufferedBytes
                        + " bytes; split it, or send the header "
                        + "'Incremental: ?1' if the proxy supports full-duplex requests");
    }
}
