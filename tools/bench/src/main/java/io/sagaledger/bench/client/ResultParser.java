package io.sagaledger.bench.client;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.Consumer;

/** Reads responses in one streaming pass. Values that no check uses are skipped without being decoded. */
public final class ResultParser {
    private static final JsonFactory JSON = new JsonFactory();

    private ResultParser() {}

    /** Parses the complete batch result lines in {@code bytes[0, length)}. */
    static void parseBatchLines(byte[] bytes, int length, boolean keepRawBody, Consumer<Result> consumer)
            throws IOException {
        try (JsonParser parser = JSON.createParser(bytes, 0, length)) {
            while (parser.nextToken() != null) {
                var result = new Result();
                for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
                    parser.nextToken();
                    switch (field) {
                        case "index" -> result.batchIndex = parser.getLongValue();
                        case "status" -> result.status = parser.getIntValue();
                        case "body" -> {
                            int start = keepRawBody ? getTokenOffset(parser) : 0;
                            readBody(parser, result);
                            result.rawBody =
                                    keepRawBody ? Arrays.copyOfRange(bytes, start, getTokenOffset(parser) + 1) : null;
                        }
                        default -> parser.skipChildren();
                    }
                }
                consumer.accept(result);
            }
        }
    }

    static Result parseResponse(int status, byte[] body) throws IOException {
        var result = new Result();
        result.status = status;
        try (JsonParser parser = JSON.createParser(body)) {
            if (parser.nextToken() == JsonToken.START_OBJECT) {
                readBody(parser, result);
                int length = getTokenOffset(parser) + 1;
                result.rawBody = length == body.length ? body : Arrays.copyOf(body, length);
            }
        }
        return result;
    }

    /** Reads the object that starts at the parser's current token into {@code result}. */
    public static void readBody(JsonParser parser, Result result) throws IOException {
        for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
            JsonToken token = parser.nextToken();
            if (token == JsonToken.VALUE_NULL) {
                continue;
            }
            switch (field) {
                case "id" -> result.transferId = token == JsonToken.VALUE_STRING ? parser.getText() : "";
                case "state" -> result.state = SagaState.parseState(parser.getText());
                case "reason" -> result.reason = parser.getText();
                case "payer" -> result.payer = parser.getLongValue();
                case "payee" -> result.payee = parser.getLongValue();
                case "amount" -> result.amount = parser.getLongValue();
                case "fee" -> result.fee = parser.getLongValue();
                case "captured_amount" -> result.capturedAmount = parser.getLongValue();
                case "steps" -> readSteps(parser, result);
                case "balance" -> result.balance = parser.getLongValue();
                case "held" -> result.held = parser.getLongValue();
                case "sequence" -> result.sequence = parser.getLongValue();
                case "entries" -> readEntries(parser, result);
                case "next_cursor" -> result.nextCursor = parser.getText();
                case "code" -> result.code = parser.getText();
                case "detail" -> result.detail = parser.getText();
                default -> parser.skipChildren();
            }
        }
    }

    private static void readSteps(JsonParser parser, Result result) throws IOException {
        while (parser.nextToken() == JsonToken.START_OBJECT) {
            boolean accept = false;
            for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
                parser.nextToken();
                switch (field) {
                    case "name" -> accept = parser.getText().equals("accept");
                    case "time" -> result.lastStepTime = parser.getText();
                    default -> parser.skipChildren();
                }
            }
            if (result.firstStepTime.isEmpty()) {
                result.firstStepTime = result.lastStepTime;
            }
            if (accept) {
                result.acceptStepTime = result.lastStepTime;
            }
        }
    }

    private static void readEntries(JsonParser parser, Result result) throws IOException {
        while (parser.nextToken() == JsonToken.START_OBJECT) {
            while (advanceToField(parser, "sequence")) {
                if (result.entryCount == 0) {
                    result.newestEntrySequence = parser.getLongValue();
                }
                result.hasEntryGap |= parser.getLongValue() != result.newestEntrySequence - result.entryCount;
                result.entryCount++;
            }
        }
    }

    private static int getTokenOffset(JsonParser parser) {
        return (int) parser.currentTokenLocation().getByteOffset();
    }

    /** Stops at the value of the field {@code name}, or returns false at the end of the current object. */
    private static boolean advanceToField(JsonParser parser, String name) throws IOException {
        for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
            parser.nextToken();
            if (field.equals(name)) {
                return true;
            }
            parser.skipChildren();
        }
        return false;
    }
}
