package io.sagaledger.approval;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.time.format.DateTimeParseException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One line of the batch that a saga's owner posts.
 *
 * @param epoch the owner's fencing token
 * @param deadlineMillis Unix time at which the transfer expires
 * @param key the idempotency key, which only the payer's participant gets
 * @param reason why the transfer was compensated, in a {@code cancel} notice
 */
public record ApprovalRequest(
        Type type,
        String transferId,
        long epoch,
        String site,
        long payer,
        long payee,
        long amount,
        long deadlineMillis,
        String kind,
        String currency,
        @Nullable String reference,
        Map<String, String> metadata,
        @Nullable String key,
        @Nullable String reason,
        @Nullable String reasonCode) {
    public enum Type {
        /** Asks the payer's participant. */
        APPROVE,
        /** Asks the payee's participant. */
        APPROVE_CREDIT,
        /** Reports that the transfer was compensated. */
        CANCEL,
        /** Reports to the payee's participant that the transfer has completed. */
        CREDITED,
        /** Reports to the payer's participant that its pacs.008 has completed. */
        COMPLETED,
        /** These three report a recall to both participants. */
        RECALL_REQUESTED,
        RECALL_COMPLETED,
        RECALL_COMPENSATED;

        private static final Map<String, Type> BY_JSON_VALUE =
                Arrays.stream(values()).collect(Collectors.toMap(Type::getJsonValue, type -> type));

        String getJsonValue() {
            return name().toLowerCase(Locale.ROOT);
        }

        boolean isNotice() {
            return this != APPROVE && this != APPROVE_CREDIT;
        }

        boolean isRecallNotice() {
            return this == RECALL_REQUESTED || this == RECALL_COMPLETED || this == RECALL_COMPENSATED;
        }
    }

    /** Reads the object that starts at the parser's current token. Unknown fields are ignored. */
    static ApprovalRequest readFrom(JsonParser parser, DeadlineParser deadlineParser) throws IOException {
        if (parser.currentToken() != JsonToken.START_OBJECT) {
            throw new JsonParseException(parser, "each line must be a JSON object");
        }
        Type type = null;
        String kind = "";
        String currency = "";
        String reference = null;
        Map<String, String> metadata = Map.of();
        String key = null;
        String reason = null;
        String reasonCode = null;
        String transferId = "";
        String site = "";
        String deadline = "";
        long epoch = -1;
        long payer = 0;
        long payee = 0;
        long amount = 0;
        for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
            parser.nextToken();
            switch (field) {
                case "type" -> type = Type.BY_JSON_VALUE.get(parser.getText());
                case "transfer_id" -> transferId = parser.getText();
                case "epoch" -> epoch = parser.getLongValue();
                case "site" -> site = parser.getText();
                case "payer" -> payer = parser.getLongValue();
                case "payee" -> payee = parser.getLongValue();
                case "amount" -> amount = parser.getLongValue();
                case "deadline" -> deadline = parser.getText();
                case "kind" -> kind = parser.getText();
                case "currency" -> currency = parser.getText();
                case "reference" -> reference = parser.getValueAsString();
                case "metadata" -> metadata = readMetadata(parser);
                case "key" -> key = parser.getValueAsString();
                case "reason" -> reason = parser.getValueAsString();
                case "reason_code" -> reasonCode = parser.getValueAsString();
                default -> parser.skipChildren();
            }
        }
        if (type == null || transferId.isEmpty() || epoch < 0) {
            throw new JsonParseException(parser, "a known type, transfer_id and epoch are required");
        }
        try {
            return new ApprovalRequest(
                    type,
                    transferId,
                    epoch,
                    site,
                    payer,
                    payee,
                    amount,
                    deadlineParser.parseMillis(deadline),
                    kind,
                    currency,
                    reference,
                    metadata,
                    key,
                    reason,
                    reasonCode);
        } catch (DateTimeParseException | NumberFormatException exception) {
            throw new JsonParseException(parser, "deadline must be an RFC 3339 time", exception);
        }
    }

    private static Map<String, String> readMetadata(JsonParser parser) throws IOException {
        if (parser.currentToken() != JsonToken.START_OBJECT) {
            throw new JsonParseException(parser, "metadata must be a JSON object");
        }
        Map<String, String> pairs = new HashMap<>();
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            String value = parser.nextTextValue();
            if (value == null) {
                throw new JsonParseException(parser, "each value of metadata must be a string");
            }
            pairs.put(name, value);
        }
        return pairs;
    }
}
