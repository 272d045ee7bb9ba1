package io.sagaledger.server.approval;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.async.ByteArrayFeeder;
import io.sagaledger.engine.runtime.ApprovalBatch;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.api.FieldParsers;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Parses a response while it arrives, and keeps only the first verdict of each transfer. It skips a line without a valid id
 * and verdict, whose saga is then posted again.
 */
final class VerdictParser {
    private static final JsonFactory JSON = new JsonFactoryBuilder()
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();
    private static final int VERDICT_BYTES = 192;
    /** The worst case is a line of short field names, which the detection of duplicates keeps as strings. */
    private static final int HEAP_BYTES_PER_LINE_BYTE = 12;

    private final JsonParser parser;
    private final Map<TransferId, ApprovalBatch.Answer> verdicts = new HashMap<>();
    private @Nullable TransferId id;
    private ApprovalBatch.@Nullable Verdict verdict;
    private @Nullable String reasonCode;
    private long lineBytes;
    private long maxLineBytes;

    VerdictParser() throws IOException {
        parser = JSON.createNonBlockingByteArrayParser();
    }

    void parseContent(byte[] content) throws IOException {
        ((ByteArrayFeeder) parser.getNonBlockingInputFeeder()).feedInput(content, 0, content.length);
        readTokens();
        lineBytes += content.length;
        maxLineBytes = Math.max(maxLineBytes, lineBytes);
    }

    /** Counts the longest line, because the parser keeps its largest buffer. */
    long estimateRetainedBytes() {
        return maxLineBytes * HEAP_BYTES_PER_LINE_BYTE + (long) verdicts.size() * VERDICT_BYTES;
    }

    Map<TransferId, ApprovalBatch.Answer> finishParsing() throws IOException {
        try (parser) {
            parser.getNonBlockingInputFeeder().endOfInput();
            readTokens();
            if (!parser.getParsingContext().inRoot()) {
                throw new IOException("the last line is incomplete");
            }
        }
        return verdicts;
    }

    private void readTokens() throws IOException {
        for (JsonToken token = parser.nextToken();
                token != null && token != JsonToken.NOT_AVAILABLE;
                token = parser.nextToken()) {
            int depth = parser.getParsingContext().getNestingDepth();
            if (depth == 0 && token == JsonToken.END_OBJECT) {
                endLine();
            } else if (depth == 0) {
                throw new IOException("a response line is not a JSON object");
            } else if (depth == 1 && token == JsonToken.VALUE_STRING) {
                readField(parser.currentName());
            }
        }
    }

    private void readField(@Nullable String name) throws IOException {
        if ("transfer_id".equals(name)) {
            id = TransferId.parse(parser.getText());
        } else if ("reason_code".equals(name)) {
            // A decline counts even if its code is invalid.
            reasonCode = FieldParsers.isReasonCode(parser.getText()) ? parser.getText() : null;
        } else if ("verdict".equals(name)) {
            verdict = switch (parser.getText()) {
                case "approved" -> ApprovalBatch.Verdict.APPROVED;
                case "declined" -> ApprovalBatch.Verdict.DECLINED;
                case "pending" -> ApprovalBatch.Verdict.PENDING;
                default -> null;
            };
        }
    }

    private void endLine() {
        if (id != null && verdict != null) {
            verdicts.putIfAbsent(id, new ApprovalBatch.Answer(verdict, reasonCode));
        }
        id = null;
        verdict = null;
        reasonCode = null;
        lineBytes = 0;
    }
}
