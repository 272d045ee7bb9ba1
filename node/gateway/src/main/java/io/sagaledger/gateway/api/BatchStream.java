package io.sagaledger.gateway.api;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.util.concurrent.Future;
import io.sagaledger.gateway.http.ContentQueue;
import io.sagaledger.gateway.http.Exchange;
import io.sagaledger.gateway.http.ExchangeListener;
import io.sagaledger.gateway.http.FlushQueue;
import io.sagaledger.gateway.http.RequestHead;
import io.sagaledger.gateway.json.ApiException;
import io.sagaledger.gateway.json.Fields;
import io.sagaledger.gateway.json.Result;
import io.sagaledger.gateway.operation.Operation;
import io.sagaledger.gateway.operation.OperationSource;
import io.sagaledger.gateway.operation.ParticipantQueue;
import io.sagaledger.gateway.operation.RequestSubmitter;
import io.sagaledger.gateway.operation.RetryingSubmitter;
import io.sagaledger.gateway.operation.UpdateWindow;
import io.sagaledger.memory.MemoryBudget;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.RequestSource;
import io.sagaledger.replica.machine.WorkClass;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One running {@code POST /v1/batch}. A line starts once the memory for its result is reserved, and each result is written
 * when it is ready. Reading pauses while a line waits.
 */
final class BatchStream implements ExchangeListener, OperationSource {
    /** Twice one node's share of 1.5 M waiting sagas, and less than a participant's default share of the node. */
    private static final int MAX_OUTSTANDING_LINES = 200_000;

    /** Bounds the memory of the lines that wait to read several shards, which the caller's other requests could not use. */
    private static final long MAX_WAITING_FAN_OUT_BYTES = 12 << 20;
    /** Limits how long a buffered batch occupies its event loop at a time, as the size of a socket read does for others. */
    private static final int MAX_BLOCKS_PER_ITERATION = 16;

    /** Estimates the CPU time of an invalid line: two exceptions, a parser for its message and an error result. */
    private static final long INVALID_LINE_NANOS = 20_000;

    private static final long BLANK_LINE_NANOS = 200;
    private static final long NANOS_PER_LINE_BYTE = 5;

    private static final long MAX_SMALL_BATCH_BYTES = 16 << 10;

    private static final long REVOCATION_CHECK_MILLIS = 500;

    private final LoopContext context;
    private final ParticipantQueue queue;
    private final RequestSource source;
    private final RetryingSubmitter retries;

    private final Exchange exchange;
    private final Credential credential;
    private final boolean includeSteps;
    private final MemoryBudget.Reservation reservation;
    private final ContentQueue queuedInput;
    private final LineSplitter splitter;
    private final BatchFormatCheck formatCheck = new BatchFormatCheck();
    private final BatchResultWriter writer;
    private final EndedLines endedLines;
    private final FlushQueue.Flush flush;
    private final MemoryWaiter memoryWaiter;
    private @Nullable Future<?> revocationTimer;
    private ByteBuf currentBlock = Unpooled.EMPTY_BUFFER;
    /** The room that the current line needs; above the minimum only after the line has been parsed. */
    private long requiredBytes = ResultSize.MIN_BYTES;

    private long lineCount;
    private long resultCount;
    /** The outstanding lines that count in an {@link UpdateWindow}, by index. */
    private final Map<Long, UpdateWindow.Start> updateStarts = new HashMap<>();

    private long orphanedBytes;
    private boolean requestEnded;
    private boolean yielded;
    private boolean revoked;

    /** {@code queuedInput} has the content that has already been read. */
    BatchStream(LoopContext context, ApiRequest request, boolean includeSteps, ContentQueue queuedInput) {
        this.context = context;
        this.exchange = request.exchange();
        this.credential = request.credential();
        this.includeSteps = includeSteps;
        this.queue = context.gateway().queues().getQueue(credential.principal());
        this.source = selectSource(exchange.getHead().contentLength());
        this.retries = new RetryingSubmitter(
                context.backendClient().createSubmitter(source),
                context.eventLoop(),
                () -> exchange.isClosed() || !source.canWait());
        this.reservation = exchange.getMemory().getReservation();
        this.endedLines = new EndedLines(context.gateway().metrics(), queue, reservation);
        this.queuedInput = queuedInput;
        this.splitter = new LineSplitter(context.gateway().config().limits().maxLineBytes());
        this.writer = new BatchResultWriter(exchange, context.output(), includeSteps);
        this.flush = context.flushQueue().createFlush(this::continueBatch);
        this.memoryWaiter = new MemoryWaiter(
                context, flush::scheduleFlush, queue, exchange.getMemory(), source == RequestSource.SMALL_BATCH);
    }

    private static RequestSource selectSource(long contentLength) {
        if (contentLength == RequestHead.UNKNOWN_LENGTH) {
            return RequestSource.STREAM;
        }
        return contentLength <= MAX_SMALL_BATCH_BYTES ? RequestSource.SMALL_BATCH : RequestSource.FILE;
    }

    /** Returns the size of the buffers for a line, for the rest of its block, and for results. */
    static long estimateBufferBytes(RequestHead head, long maxLineBytes) {
        return 2 * maxLineBytes + BatchResultWriter.computeChunkBytes(head);
    }

    /** Starts a batch whose request is still arriving. */
    void startStreaming() {
        revocationTimer = context.scheduleRepeatedly(this::checkRevocation, REVOCATION_CHECK_MILLIS);
        startResponse();
    }

    /** Starts a batch that is buffered whole. It needs no timer, because it checks its token whenever it continues. */
    void startBuffered() {
        if (source == RequestSource.SMALL_BATCH
                && !(memoryWaiter.hasRoomToWait()
                        && (memoryWaiter.hasRoomForDecisions() || queue.getOutstandingCount() == 0))
                && !startsWithDecision()) {
            context.responder().sendResult(exchange, MemoryWaiter.createRefusal());
            return;
        }
        startResponse();
        onRequestEnd();
    }

    /** Returns whether the first line of a buffered batch finishes admitted work, which an acknowledgement also does. */
    private boolean startsWithDecision() {
        while (!splitter.isLineComplete() && (currentBlock.isReadable() || !queuedInput.isEmpty())) {
            currentBlock = currentBlock.isReadable() ? currentBlock : queuedInput.removeBlock();
            splitter.readContent(currentBlock);
        }
        splitter.endInput();
        Fields fields = context.clearFields();
        int start = splitter.getLineStart();
        try {
            if (!splitter.isLineComplete()
                    || !context.parser()
                            .parseLine(splitter.getBuffer(), start, start + splitter.getLineLength(), fields)) {
                return false;
            }
            Operation operation = Operation.resolveBatchLine(fields);
            return operation == null || !isNewWork(operation, fields);
        } catch (ApiException _) {
            return false;
        }
    }

    private static boolean isNewWork(Operation operation, Fields fields) {
        WorkClass workClass = operation.resolveWorkClass(() -> fields);
        return workClass == WorkClass.NEW_WRITE || workClass == WorkClass.READ || workClass == WorkClass.CUT;
    }

    private void startResponse() {
        exchange.suspendIdleTimeout();
        exchange.startStream(Responder.NDJSON_HEAD);
        exchange.setListener(this);
    }

    @Override
    public void onContent(ByteBuf content) {
        checkRevocation();
        formatCheck.checkContent(content);
        if (!startLines(content)) {
            queuedInput.addContent(content);
            exchange.pauseReading();
        }
    }

    @Override
    public void onRequestEnd() {
        requestEnded = true;
        flush.scheduleFlush();
    }

    @Override
    public void onContentSent() {
        if (splitter.isLineComplete()) {
            flush.scheduleFlush();
        }
    }

    @Override
    public void onClose() {
        if (revocationTimer != null) {
            revocationTimer.cancel(false);
        }
        memoryWaiter.cancelRetry();
        if (resultCount < lineCount) {
            // The outstanding lines keep this object and its buffers reachable.
            orphanedBytes = exchange.getMemory().takeRetainedBytes();
        }
    }

    private void continueBatch() {
        checkRevocation();
        endedLines.publishLines();
        boolean inputStarted = !exchange.isClosed() && !yielded && startQueuedLines();
        // Lines that were refused at their start have ended too.
        endedLines.publishLines();
        writer.sendChunk();
        if (resultCount == lineCount && (revoked || (requestEnded && inputStarted))) {
            exchange.endStream();
        } else if (inputStarted && requestEnded && source == RequestSource.SMALL_BATCH) {
            // A bank can have thousands of these open while their payees' banks decide.
            splitter.releaseBuffer();
            currentBlock = Unpooled.EMPTY_BUFFER;
            exchange.getMemory().releaseBodyBytes();
        } else if (inputStarted) {
            exchange.resumeReading();
        }
    }

    /** Returns whether every line that has been read has started. */
    private boolean startQueuedLines() {
        for (int blockCount = 0; startLines(currentBlock); blockCount++) {
            if (queuedInput.isEmpty()) {
                if (requestEnded) {
                    splitter.endInput();
                }
                return startLines(Unpooled.EMPTY_BUFFER);
            }
            if (blockCount == MAX_BLOCKS_PER_ITERATION) {
                yieldEventLoop(TimeUnit.MICROSECONDS.toNanos(1));
                return false;
            }
            currentBlock = queuedInput.removeBlock();
        }
        return false;
    }

    /** Unlike an immediate task, a scheduled one runs only after the event loop has served its sockets. */
    private void yieldEventLoop(long delayNanos) {
        yielded = true;
        Runnable resumeAction = () -> {
            yielded = false;
            flush.scheduleFlush();
        };
        var _ = context.eventLoop().schedule(resumeAction, delayNanos, TimeUnit.NANOSECONDS);
    }

    /** Returns false if a line must wait, in which case the rest of {@code content} is unread. */
    private boolean startLines(ByteBuf content) {
        while (!exchange.isClosed()) {
            if (splitter.isLineComplete()) {
                if (!tryStartLine()) {
                    memoryWaiter.scheduleRetry();
                    return false;
                }
                memoryWaiter.resetDelay();
                requiredBytes = ResultSize.MIN_BYTES;
                splitter.discardLine();
                if (yielded) {
                    return false;
                }
            } else if (content.isReadable()) {
                splitter.readContent(content);
            } else {
                return true;
            }
        }
        return false;
    }

    private boolean tryStartLine() {
        if (lineCount - resultCount >= MAX_OUTSTANDING_LINES || !reservation.hasRoom(requiredBytes)) {
            return false;
        }
        if (source.canWait() && (retries.hasWaitingRequests() || !queue.hasOperationCapacity())) {
            return false;
        }
        try {
            return tryStartOperation(splitter.getBuffer(), splitter.getLineStart(), splitter.getLineLength());
        } catch (RuntimeException exception) {
            Result failure = Responder.describeFailure(exception);
            sendResult(lineCount++, failure);
            if (failure.getStatus() != ErrorCode.OVERLOADED.getHttpStatus()) {
                chargeUnusableLine(INVALID_LINE_NANOS);
            }
            return true;
        }
    }

    /** Such a line reaches no shard, so no admission limit slows its sender. */
    private void chargeUnusableLine(long baseNanos) {
        long delayNanos = queue.chargeUnusableLine(baseNanos + NANOS_PER_LINE_BYTE * splitter.getLineLength());
        if (delayNanos > 0) {
            yieldEventLoop(delayNanos);
        }
    }

    private boolean tryStartOperation(byte[] bytes, int start, int length) {
        ApiException formatViolation = formatCheck.getViolation();
        if (formatViolation != null && !splitter.isLineBlank()) {
            throw formatViolation;
        }
        if (splitter.isLineTooLong()) {
            int maxLineBytes = context.gateway().config().limits().maxLineBytes();
            throw ApiException.of(413, "line_too_long", "the line exceeds " + maxLineBytes + " bytes");
        }
        Fields fields = context.clearFields();
        if (!context.parser().parseLine(bytes, start, start + length, fields)) {
            chargeUnusableLine(BLANK_LINE_NANOS);
            return true;
        }
        if (revoked) {
            throw ApiException.of(Credential.INVALID_TOKEN);
        }
        Operation operation = Operation.resolveBatchLine(fields);
        if (operation == null) {
            Result result = MessageAcknowledgements.executeLine(context, credential.principal(), fields);
            sendResult(lineCount++, result);
            chargeUnusableLine(MessageAcknowledgements.CPU_NANOS);
            return true;
        }

        requiredBytes = ResultSize.estimateBytes(operation, fields, length, includeSteps);
        if (!reservation.hasRoom(requiredBytes)) {
            return false;
        }
        // Without an outstanding operation, nothing would free the reserve.
        if (source == RequestSource.SMALL_BATCH
                && !memoryWaiter.hasRoomForNewWork(requiredBytes)
                && queue.getOutstandingCount() > 0
                && isNewWork(operation, fields)) {
            return false;
        }
        if (source.canWait()
                && requiredBytes * context.executor().getWaitingFanOutCount(credential.principal(), exchange)
                        > MAX_WAITING_FAN_OUT_BYTES) {
            return false;
        }
        // One change always passes, so that a bulk of them cannot delay a suspension in another batch.
        UpdateWindow window = selectUpdateWindow(operation);
        if (window != null && !window.hasRoom(System.nanoTime()) && !updateStarts.isEmpty()) {
            return false;
        }
        return tryExecuteOperation(operation, fields, window);
    }

    private @Nullable UpdateWindow selectUpdateWindow(Operation operation) {
        if (operation.changesSettings()) {
            return context.gateway().settingsWindow();
        }
        return source == RequestSource.FILE && operation.isFenced() ? queue.getFileUpdateWindow() : null;
    }

    private boolean tryExecuteOperation(Operation operation, Fields fields, @Nullable UpdateWindow window) {
        long resultBytes = requiredBytes;
        if (!reservation.tryReserve(resultBytes)) {
            return false;
        }

        if (window != null) {
            updateStarts.put(lineCount, window.recordStart(System.nanoTime()));
        }
        try {
            context.executor().executeOperation(this, operation, fields, lineCount, resultBytes);
        } catch (RuntimeException exception) {
            if (window != null) {
                updateStarts.remove(lineCount);
                window.cancelStart();
            }
            reservation.releaseBytes(resultBytes);
            throw exception;
        }

        lineCount++;
        return true;
    }

    @Override
    public Exchange getExchange() {
        return exchange;
    }

    @Override
    public Principal getPrincipal() {
        return credential.principal();
    }

    @Override
    public ParticipantQueue getQueue() {
        return queue;
    }

    @Override
    public RequestSource getRequestSource() {
        return source;
    }

    @Override
    public RequestSubmitter getSubmitter() {
        return retries;
    }

    @Override
    public void onResult(long index, long reservedBytes, Result result) {
        UpdateWindow.Start updateStart = updateStarts.isEmpty() ? null : updateStarts.remove(index);
        if (updateStart != null) {
            updateStart.window().recordEnd(updateStart, System.nanoTime());
        }
        endedLines.addOperation(reservedBytes);
        sendResult(index, result);
    }

    private void sendResult(long index, Result result) {
        resultCount++;
        endedLines.addResult(result.getStatus());
        flush.scheduleFlush();
        writer.appendResult(index, result);
        if (orphanedBytes > 0 && resultCount == lineCount) {
            reservation.releaseBytes(orphanedBytes);
            orphanedBytes = 0;
        }
    }

    private void checkRevocation() {
        if (!revoked && credential.isRevoked(context.gateway().settings())) {
            revoked = true;
            flush.scheduleFlush();
        }
    }
}
