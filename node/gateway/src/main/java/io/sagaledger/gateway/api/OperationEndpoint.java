package io.sagaledger.gateway.api;

import io.sagaledger.gateway.http.Exchange;
import io.sagaledger.gateway.http.RequestHead;
import io.sagaledger.gateway.http.RequestMemory;
import io.sagaledger.gateway.json.ApiException;
import io.sagaledger.gateway.json.Fields;
import io.sagaledger.gateway.json.Result;
import io.sagaledger.gateway.operation.Operation;
import io.sagaledger.gateway.operation.OperationSource;
import io.sagaledger.gateway.operation.ParticipantQueue;
import io.sagaledger.model.IdempotencyKeys;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.FieldSet;
import io.sagaledger.replica.machine.Principal;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Serves one operation as single HTTP requests: collects its fields from the body, path, query and key header. */
final class OperationEndpoint {
    private static final String KEY_HEADER = "Idempotency-Key";
    private static final Pattern VERSION_TAG = Pattern.compile("(\"?)(\\d{1,15})\\1");

    private final LoopContext context;
    private final Operation operation;
    private final boolean keyInHeader;

    OperationEndpoint(LoopContext context, Operation operation) {
        this.context = context;
        this.operation = operation;
        this.keyInHeader = !operation.route().getMethod().equals("GET")
                && operation.route().parameterFields().contains(Field.KEY);
    }

    void serveRequest(ApiRequest request) {
        Exchange exchange = request.exchange();
        BodyAggregator.readBody(context, request, body -> {
            ParticipantQueue queue =
                    context.gateway().queues().getQueue(request.credential().principal());
            executeOperation(
                    new SingleRequest(
                            context.responder(), exchange, request.credential().principal(), queue),
                    collectFields(request, body),
                    body.length);
        });
    }

    private record SingleRequest(Responder responder, Exchange exchange, Principal principal, ParticipantQueue queue)
            implements OperationSource {
        @Override
        public Exchange getExchange() {
            return exchange;
        }

        @Override
        public Principal getPrincipal() {
            return principal;
        }

        @Override
        public ParticipantQueue getQueue() {
            return queue;
        }

        @Override
        public void onResult(long index, long reservedBytes, Result result) {
            queue.releaseOperations(1);
            responder.sendResult(exchange, result);
            exchange.getMemory().endOperation();
        }
    }

    private void executeOperation(SingleRequest source, Fields fields, int bodyLength) {
        RequestMemory memory = source.exchange().getMemory();
        if (!memory.tryStartOperation(ResultSize.estimateBytes(operation, fields, bodyLength, true))) {
            throw MemoryWaiter.createRefusal();
        }
        try {
            context.executor().executeOperation(source, operation, fields, 0, 0);
        } catch (RuntimeException exception) {
            memory.endOperation();
            throw exception;
        }
    }

    private Fields collectFields(ApiRequest request, byte[] body) {
        Fields fields = context.clearFields();
        context.parser().parseObject(body, 0, body.length, fields);
        fields.checkAllowed(operation.route().bodyFields());
        FieldSet parameterFields = operation.route().parameterFields();
        request.pathParameters().forEach((name, value) -> fields.putParameter(name, value, parameterFields));
        RequestHead head = request.exchange().getHead();
        boolean isKeyOptional = operation.isFenced() || fields.hasValue(Field.TRANSACTION_ID);
        if (keyInHeader && !(isKeyOptional && head.idempotencyKeys().isEmpty())) {
            fields.putKeyHeader(decodeKey(head));
        }
        if (head.ifMatch() != null && parameterFields.contains(Field.IF_MATCH)) {
            fields.putParameter(Field.IF_MATCH.getName(), decodeVersion(head.ifMatch()), parameterFields);
        }
        fields.putQuery(request.query(), keyInHeader ? parameterFields.without(Field.KEY) : parameterFields);
        return fields;
    }

    /** Returns an empty string for {@code *}, which matches every version. */
    private static String decodeVersion(CharSequence ifMatch) {
        if ("*".contentEquals(ifMatch)) {
            return "";
        }
        Matcher tag = VERSION_TAG.matcher(ifMatch);
        if (!tag.matches()) {
            throw ApiException.ofInvalidField("If-Match", "must be one version, such as \"3\", or *");
        }
        return tag.group(2);
    }

    /** Decodes the header as UTF-8, so that a key is the same in a header, a query and a batch line. */
    private static String decodeKey(RequestHead head) {
        if (head.idempotencyKeys().size() != 1) {
            throw ApiException.ofInvalidField(KEY_HEADER, "is a required header and must occur once");
        }
        byte[] bytes = head.idempotencyKeys().getFirst().toString().getBytes(StandardCharsets.ISO_8859_1);
        String key = new String(bytes, StandardCharsets.UTF_8);
        if (!Arrays.equals(bytes, key.getBytes(StandardCharsets.UTF_8))) {
            throw ApiException.ofInvalidField(KEY_HEADER, "must be valid UTF-8");
        }
        String namedKey = IdempotencyKeys.parseSpelling(key);
        if (key.isEmpty() || namedKey.codePointCount(0, namedKey.length()) > IdempotencyKeys.MAX_LENGTH) {
            throw ApiException.ofInvalidField(
                    KEY_HEADER, "must have 1 to " + IdempotencyKeys.MAX_LENGTH + " characters");
        }
        return key;
    }
}
