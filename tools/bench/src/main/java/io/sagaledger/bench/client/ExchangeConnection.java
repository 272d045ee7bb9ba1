package io.sagaledger.bench.client;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.util.AsciiString;
import io.sagaledger.bench.cluster.Node;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;

/** A connection on which each operation, or each small batch of them, is an HTTP request of its own. */
abstract class ExchangeConnection extends Connection {
    record BufferedRequest(HttpExchange exchange, List<? extends Operation> operations) {}

    /** The requests that are not written yet. */
    final Queue<BufferedRequest> bufferedRequests = new ArrayDeque<>();

    final HttpRequestBuilder requestBuilder = new HttpRequestBuilder();
    final AsciiString authority;
    final AsciiString authorization;

    private final JsonLineReader input = new JsonLineReader();
    private final boolean keepRawBody;

    ExchangeConnection(Node node, ClientConfig config, boolean keepRawBody, Listener listener) {
        super(node, listener);
        this.keepRawBody = keepRawBody;
        authority = AsciiString.of(node.url().getAuthority());
        authorization = AsciiString.of("Bearer " + config.token());
    }

    @Override
    final void bufferRequest(long index, Operation operation) {
        bufferedRequests.add(new BufferedRequest(new HttpExchange(index, 0), List.of(operation)));
    }

    @Override
    final void bufferBatch(long firstIndex, List<? extends Operation> operations) {
        bufferedRequests.add(new BufferedRequest(new HttpExchange(firstIndex, operations.size()), operations));
    }

    @Override
    final boolean hasBufferedRequests() {
        return !bufferedRequests.isEmpty();
    }

    /** Delivers the results that {@code content} completes. The refusal of a whole batch is the result of each of its lines. */
    final void readContent(HttpExchange exchange, ByteBuf content, boolean last) throws IOException {
        if (exchange.isIsoMessage && exchange.status == Result.OK) {
            readStatusReport(exchange, content, last);
            return;
        }
        if (exchange.unreadBytes.length > 0) {
            input.appendBytes(Unpooled.wrappedBuffer(exchange.unreadBytes));
        }
        input.appendBytes(content);
        if (exchange.isBatch() && exchange.status == Result.OK) {
            while (input.hasNextLine()) {
                Result result = ResultParser.readBatchLine(input, keepRawBody);
                boolean inRange = result.batchIndex >= 0 && result.batchIndex < exchange.lineCount;
                result.batchIndex = inRange ? exchange.firstIndex + result.batchIndex : -1;
                queueResult(result);
            }
            if (last) {
                deliverToAll(exchange, new Result());
            }
        } else if (last && exchange.isBatch()) {
            deliverToAll(exchange, ResultParser.readResponse(exchange.status, input, keepRawBody));
        } else if (last) {
            Result result = ResultParser.readResponse(exchange.status, input, keepRawBody);
            result.batchIndex = exchange.firstIndex;
            queueResult(result);
        }
        exchange.unreadBytes = input.drainUnreadBytes();
    }

    private void readStatusReport(HttpExchange exchange, ByteBuf content, boolean last) {
        byte[] bytes = Arrays.copyOf(exchange.unreadBytes, exchange.unreadBytes.length + content.readableBytes());
        content.readBytes(bytes, exchange.unreadBytes.length, content.readableBytes());
        exchange.unreadBytes = bytes;
        if (last) {
            int offset = 0;
            for (Result result : IsoMessages.readStatusReport(new String(bytes, StandardCharsets.UTF_8))) {
                result.batchIndex = offset < exchange.lineCount ? exchange.firstIndex + offset++ : -1;
                queueResult(result);
            }
            deliverToAll(exchange, new Result());
        }
    }

    /** {@link Result#NO_RESPONSE} reaches only the operations that have no result yet. */
    final void deliverToAll(HttpExchange exchange, Result result) {
        deliverQueuedResults();
        long nowNanos = System.nanoTime();
        for (int offset = 0; offset < Math.max(1, exchange.lineCount); offset++) {
            deliverResult(exchange.firstIndex + offset, result, nowNanos);
        }
    }
}
