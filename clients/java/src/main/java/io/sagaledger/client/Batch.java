package io.sagaledger.client;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Flow;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to send operations to {@code POST /v1/batch}. They count as sent only when the HTTP client reads the body,
 * which it does once it is connected. Until then they can be cancelled.
 */
final class Batch implements NodeConnection.BodyReader {
    /** Sends an operation again, after a delay in milliseconds. */
    private final ObjLongConsumer<Operation<?>> resend;

    private final NodeConnection node;
    private final Dispatcher.Upload upload;
    private final long startNanos = System.nanoTime();
    private final int bodyLength;
    private final BitSet answered = new BitSet();
    private final BitSet superseded = new BitSet();

    /** Once the body is written, only the operations in it, in the order of its lines. */
    private List<Operation<?>> operations;

    private byte @Nullable [] body;

    Batch(
            NodeConnection node,
            List<Operation<?>> operations,
            ObjLongConsumer<Operation<?>> resend,
            Dispatcher.Upload upload) {
        this.upload = upload;
        this.node = node;
        this.operations = operations;
        this.resend = resend;
        bodyLength = operations.stream()
                .mapToInt(operation -> operation.getJson().length + 1)
                .sum();
    }

    /** Blocks until the attempt of every operation has ended. */
    void sendOperations() {
        Flow.Publisher<ByteBuffer> lazyBody =
                subscriber -> BodyPublishers.ofByteArray(getOrWriteBody()).subscribe(subscriber);
        var request = new NodeConnection.Request(
                "POST",
                "/v1/batch?steps=true",
                "application/x-ndjson",
                BodyPublishers.fromPublisher(lazyBody, bodyLength));
        int failoverCount =
                operations.stream().mapToInt(Operation::getFailoverCount).min().orElseThrow();
        try {
            node.sendRequest(request, new Failover(failoverCount, exchange -> supersedeAttempts()), this);
        } catch (SagaledgerException failure) {
            int operationCount = sealBody().size();
            for (int index = 0; index < operationCount; index++) {
                failAttempt(index, failure);
            }
        }
    }

    /** Sends the unanswered operations again. This request stays open, because it may only be slow. */
    private synchronized void supersedeAttempts() {
        upload.endAfter(System.nanoTime() - startNanos);
        if (body == null) {
            operations.removeIf(this::resendConcurrently);
            return;
        }
        for (int index = 0; index < operations.size(); index++) {
            superseded.set(index, !answered.get(index) && resendConcurrently(operations.get(index)));
        }
    }

    private boolean resendConcurrently(Operation<?> operation) {
        boolean allowed = operation.supersedeAttempt();
        if (allowed) {
            resend.accept(operation, 0);
        }
        return allowed;
    }

    private synchronized void failAttempt(int index, SagaledgerException failure) {
        if (answered.get(index)) {
            return;
        }
        answered.set(index);
        Operation<?> operation = operations.get(index);
        if (superseded.get(index)) {
            operation.endSupersededAttempt(failure);
        } else {
            operation.retryOrFail(failure, delayMillis -> resend.accept(operation, delayMillis));
        }
    }

    /** Drops the operation, because the collector would copy its result for as long as the batch's slowest line takes. */
    @SuppressWarnings("NullAway") // No operation is read once it is answered.
    private synchronized void markAnswered(int index) {
        answered.set(index);
        operations.set(index, null);
    }

    private synchronized byte[] getOrWriteBody() {
        if (body == null) {
            body = createBlankBody();
            ByteBuffer output = ByteBuffer.wrap(body);
            List<Operation<?>> sent = new ArrayList<>(operations.size());
            for (Operation<?> operation : operations) {
                if (operation.beginAttempt()) {
                    output.put(operation.getJson()).put((byte) '\n');
                    sent.add(operation);
                }
            }
            // The caller still refers to its list.
            operations.clear();
            operations = sent;
        }
        return body;
    }

    /** Ensures that a request that was given up before it read its body sends no operation later. */
    private synchronized List<Operation<?>> sealBody() {
        if (body == null) {
            body = createBlankBody();
        }
        return operations;
    }

    /** Blank lines, which a node skips, fill the declared length that cancelled operations leave unused. */
    private byte[] createBlankBody() {
        byte[] bytes = new byte[bodyLength];
        Arrays.fill(bytes, (byte) '\n');
        return bytes;
    }

    @Override
    public void onResponseHead() {
        upload.endAfter(System.nanoTime() - startNanos);
    }

    @Override
    public void readBody(JsonParser parser) throws IOException {
        List<Operation<?>> sent = sealBody();
        while (parser.nextToken() == JsonToken.START_OBJECT) {
            readResult(parser, sent);
        }
        if (answered.cardinality() < sent.size()) {
            throw new IOException("the response lacks %s results".formatted(sent.size() - answered.cardinality()));
        }
    }

    /** Relies on the API's field order, in which {@code index} and {@code status} precede {@code body}. */
    private void readResult(JsonParser parser, List<Operation<?>> sent) throws IOException {
        int index = -1;
        int status = 0;
        for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
            parser.nextToken();
            switch (field) {
                case "index" -> index = parser.getIntValue();
                case "status" -> status = parser.getIntValue();
                case "body" -> {
                    if (index < 0 || index >= sent.size() || status == 0 || answered.get(index)) {
                        throw new IOException("unexpected result with index=%s status=%s".formatted(index, status));
                    }
                    if (status == 200) {
                        sent.get(index).readResult(parser);
                        markAnswered(index);
                    } else {
                        var problem = SagaledgerException.fromProblem(status, parser.readValueAsTree());
                        node.recordProblem(problem);
                        failAttempt(index, problem);
                    }
                }
                default -> parser.skipChildren();
            }
        }
    }
}
