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
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to send operations to {@code POST /v1/batch}. They count as sent only when the HTTP client reads the body,
 * which it does once it is connected. Until then they can be cancelled.
 */
final class Batch {
    private final BiConsumer<Operation<?>, SagaledgerException> onFailure;
    private final int bodyLength;
    private final BitSet answered = new BitSet();

    /** Once the body is written, only the operations in it, in the order of its lines. */
    private List<Operation<?>> operations;

    private byte @Nullable [] body;

    Batch(List<Operation<?>> operations, BiConsumer<Operation<?>, SagaledgerException> onFailure) {
        this.operations = operations;
        this.onFailure = onFailure;
        bodyLength = operations.stream()
                .mapToInt(operation -> operation.getJson().length + 1)
                .sum();
    }

    /** Blocks until every operation has a result or has been passed to {@code onFailure}. */
    void sendTo(NodeConnection node) {
        Flow.Publisher<ByteBuffer> lazyBody =
                subscriber -> BodyPublishers.ofByteArray(getOrWriteBody()).subscribe(subscriber);
        var request = new NodeConnection.Request(
                "POST",
                "/v1/batch?steps=true",
                "application/x-ndjson",
                BodyPublishers.fromPublisher(lazyBody, bodyLength));
        try {
            node.sendRequest(request, this::readResults);
        } catch (SagaledgerException failure) {
            List<Operation<?>> attempted = sealBody();
            for (int index = 0; index < attempted.size(); index++) {
                if (!answered.get(index)) {
                    onFailure.accept(attempted.get(index), failure);
                }
            }
        }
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

    private void readResults(JsonParser parser) throws IOException {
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
                    } else {
                        onFailure.accept(
                                sent.get(index), SagaledgerException.fromProblem(status, parser.readValueAsTree()));
                    }
                    answered.set(index);
                }
                default -> parser.skipChildren();
            }
        }
    }
}
