package io.sagaledger.gateway.api;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.SerializableString;
import com.fasterxml.jackson.core.io.SerializedString;
import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.Future;
import io.sagaledger.gateway.http.Exchange;
import io.sagaledger.gateway.http.ExchangeListener;
import io.sagaledger.gateway.http.FlushQueue;
import io.sagaledger.gateway.json.ApiException;
import io.sagaledger.gateway.json.Field;
import io.sagaledger.gateway.json.Fields;
import io.sagaledger.gateway.json.JsonOutput;
import io.sagaledger.gateway.json.Result;
import io.sagaledger.gateway.operation.Operation;
import io.sagaledger.gateway.operation.OperationExecutor;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One {@code POST /v1/batch}. Executes lines as they arrive and writes each result when it is ready. Reading pauses while
 * too many lines await a result or too many results await the client.
 */
final class BatchStream implements ExchangeListener, LineSplitter.LineListener, OperationExecutor.ResultListener {
    private static final Logger LOGGER = LoggerFactory.getLogger(BatchStream.class);

    /** Twice one node's share of 1.5 M waiting sagas, and less than a participant's default share of the node. */
    private static final int MAX_OUTSTANDING_LINES = 200_000;

    /** Many HTTP clients send the whole request before they read. This buffers about 200,000 results for them. */
    private static final long MAX_UNSENT_BYTES = 64L << 20;
    /** Above this total for all connections, each batch is limited to {@link #GUARANTEED_UNSENT_BYTES}. */
    private static final long MAX_GATEWAY_UNSENT_BYTES = 128L << 20;

    private static final long GUARANTEED_UNSENT_BYTES = 256L << 10;
    private static final int CHUNK_CAPACITY_BYTES = 16 << 10;
    /** A chunk with less free space is sent, so that a typical result never makes it grow. */
    private static final int CHUNK_RESERVE_BYTES = 1 << 10;

    private static final long REVOCATION_CHECK_MILLIS = 500;

    private static final SerializableString INDEX = new SerializedString("index");
    private static final SerializableString STATUS = new SerializedString("status");
    private static final SerializableString BODY = new SerializedString("body");

    private final LoopContext context;
    private final Exchange exchange;
    private final Credential credential;
    private final boolean includeSteps;
    private final LineSplitter splitter;
    private final FlushQueue.Flush flush;
    private final Future<?> revocationTimer;
    private @Nullable ByteBuf chunk;
    private long lineCount;
    private long resultCount;
    private boolean requestEnded;
    private boolean revoked;

    private BatchStream(LoopContext context, ApiRequest request, boolean includeSteps) {
        this.context = context;
        this.exchange = request.exchange();
        this.credential = request.credential();
        this.includeSteps = includeSteps;
        this.splitter = new LineSplitter(context.gateway().config().limits().maxLineBytes(), this);
        this.flush = context.flushQueue().createFlush(this::flushResults);
        this.revocationTimer = context.scheduleRepeatedly(this::checkRevocation, REVOCATION_CHECK_MILLIS);
    }

    static void openStream(LoopContext context, ApiRequest request) {
        Fields fields = context.clearFields();
        fields.putQuery(request.query(), Field.STEPS.getBit());
        BatchStream stream = new BatchStream(context, request, fields.getBooleanOrDefault(Field.STEPS, false));
        request.exchange().suspendIdleTimeout();
        request.exchange().startStream(Responder.NDJSON_HEAD);
        request.exchange().setListener(stream);
    }

    @Override
    public void onContent(ByteBuf content) {
        checkRevocation();
        splitter.addContent(content);
        if (isSaturated()) {
            exchange.pauseReading();
        }
    }

    @Override
    public void onRequestEnd() {
        splitter.endLine();
        requestEnded = true;
        flush.scheduleFlush();
    }

    @Override
    public void onContentSent() {
        resumeIfUnsaturated();
    }

    @Override
    public void onClose() {
        revocationTimer.cancel(false);
    }

    @Override
    public void onLine(byte[] bytes, int length) {
        OverloadFilter filter = context.overloadFilter();
        Operation peekedOperation = revoked ? null : filter.peekOperation(bytes, length);
        if (peekedOperation != null && filter.shouldRefuse(peekedOperation)) {
            onResult(lineCount++, OperationExecutor.OVERLOADED);
            return;
        }
        Fields fields = context.clearFields();
        try {
            if (!context.parser().parseObject(bytes, 0, length, fields)) {
                return;
            }
            if (revoked) {
                throw ApiException.of(Credential.INVALID_TOKEN);
            }
            Operation operation = Operation.resolveBatchLine(fields);
            if (peekedOperation == null && filter.shouldRefuse(operation)) {
                onResult(lineCount, OperationExecutor.OVERLOADED);
            } else {
                context.executor().executeOperation(operation, fields, credential.principal(), this, lineCount);
            }
        } catch (ApiException problem) {
            onResult(lineCount, problem);
        }
        lineCount++;
    }

    @Override
    public void onLineTooLong(int maxLineBytes) {
        onResult(lineCount++, ApiException.of(413, "line_too_long", "the line exceeds " + maxLineBytes + " bytes"));
    }

    @Override
    public void onResult(long index, Result result) {
        resultCount++;
        context.gateway().metrics().recordResult(result.getStatus());
        if (exchange.isClosed()) {
            return;
        }
        if (chunk == null) {
            chunk = exchange.allocateBuffer(CHUNK_CAPACITY_BYTES);
            flush.scheduleFlush();
        }
        try {
            context.output().appendLine(chunk, output -> writeResult(output, index, result));
        } catch (RuntimeException exception) {
            LOGGER.error("Aborting a batch, because the result with index={} cannot be written", index, exception);
            exchange.abortResponse();
        }
        if (chunk.readableBytes() > CHUNK_CAPACITY_BYTES - CHUNK_RESERVE_BYTES) {
            sendChunk();
        }
    }

    private void writeResult(JsonOutput output, long index, Result result) throws IOException {
        JsonGenerator json = output.getGenerator();
        json.writeStartObject();
        output.writeNumber(INDEX, index);
        output.writeNumber(STATUS, result.getStatus());
        json.writeFieldName(BODY);
        result.writeBody(output, includeSteps);
        json.writeEndObject();
    }

    private void sendChunk() {
        if (chunk != null) {
            // A chunk that waits for the client must not occupy much more memory than the limits account for.
            if (exchange.getUnsentBytes() > 0 && chunk.readableBytes() < CHUNK_CAPACITY_BYTES / 2) {
                ByteBuf sparseChunk = chunk;
                chunk = sparseChunk.copy();
                sparseChunk.release();
            }
            exchange.sendContent(chunk);
            chunk = null;
        }
    }

    private void flushResults() {
        sendChunk();
        if ((requestEnded || revoked) && resultCount == lineCount) {
            exchange.endStream();
        } else {
            resumeIfUnsaturated();
        }
    }

    private void resumeIfUnsaturated() {
        if (!isSaturated()) {
            exchange.resumeReading();
        }
    }

    private boolean isSaturated() {
        long unsentLimit = exchange.getGatewayUnsentBytes() > MAX_GATEWAY_UNSENT_BYTES
                ? GUARANTEED_UNSENT_BYTES
                : MAX_UNSENT_BYTES;
        return lineCount - resultCount >= MAX_OUTSTANDING_LINES || exchange.getUnsentBytes() > unsentLimit;
    }

    private void checkRevocation() {
        if (!revoked && credential.isRevoked(context.gateway().settings())) {
            revoked = true;
            flush.scheduleFlush();
        }
    }
}
