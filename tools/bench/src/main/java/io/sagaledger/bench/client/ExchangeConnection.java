package io.sagaledger.bench.client;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.util.AsciiString;
import io.sagaledger.bench.cluster.Node;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/** A connection on which each operation, or each small batch of them, is an HTTP request of its own. */
abstract class ExchangeConnection extends Connection {
    /** The requests that are not written yet. */
    final Queue<HttpExchange> bufferedExchanges = new ArrayDeque<>();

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
        bufferedExchanges.add(new HttpExchange(index, List.of(operation), false));
    }

    @Override
    final void bufferBatch(long firstIndex, List<? extends Operation> operations) {
        bufferedExchanges.add(new HttpExchange(firstIndex, operations, true));
    }

    @Override
    final boolean hasBufferedRequests() {
        return !bufferedExchanges.isEmpty();
    }

    /** Delivers the results that {@code content} completes. The refusal of a whole batch is the result of each of its lines. */
    final void readContent(HttpExchange exchange, ByteBuf content, boolean last) throws IOException {
        if (exchange.unreadBytes.length > 0) {
            input.appendBytes(Unpooled.wrappedBuffer(exchange.unreadBytes));
        }
        input.appendBytes(content);
        long nowNanos = System.nanoTime();
        if (exchange.isBatch() && exchange.status == Result.OK) {
            while (input.hasNextLine()) {
                Result result = ResultParser.readBatchLine(input, keepRawBody);
                boolean inRange = result.batchIndex >= 0
                        && result.batchIndex < exchange.getOperations().size();
                deliverResult(inRange ? exchange.firstIndex + result.batchIndex : -1, result, nowNanos);
            }
            if (last) {
                deliverToAll(exchange, new Result(), nowNanos);
            }
        } else if (last) {
            deliverToAll(exchange, ResultParser.readResponse(exchange.status, input, keepRawBody), nowNanos);
        }
        exchange.unreadBytes = input.drainUnreadBytes();
    }

    final void deliverToAll(HttpExchange exchange, Result result, long nowNanos) {
        for (int offset = 0; offset < exchange.getOperations().size(); offset++) {
            deliverResult(exchange.firstIndex + offset, result, nowNanos);
        }
    }
}
