package io.sagaledger.approval;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.time.Instant;
import java.time.format.DateTimeParseException;

/**
 * One line of the batch that a saga's owner posts.
 *
 * @param cancel true for a {@code cancel} notice, false for an {@code approve} request
 * @param epoch the owner's fencing token
 * @param deadlineMillis Unix time at which the transfer expires
 */
public record ApprovalRequest(
        boolean cancel,
        String transferId,
        long epoch,
        String site,
        long payer,
        long payee,
        long amount,
        long deadlineMillis) {

    /** Reads the object that starts at the parser's current token. Unknown fields are ignored. */
    static ApprovalRequest readFrom(JsonParser parser) throws IOException {
        if (parser.currentToken() != JsonToken.START_OBJECT) {
            throw new JsonParseException(parser, "each line must be a JSON object");
        }
        String type = "";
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
                case "type" -> type = parser.getText();
                case "transfer_id" -> transferId = parser.getText();
                case "epoch" -> epoch = parser.getLongValue();
                case "site" -> site = parser.getText();
                case "payer" -> payer = parser.getLongValue();
                case "payee" -> payee = parser.getLongValue();
                case "amount" -> amount = parser.getLongValue();
                case "deadline" -> deadline = parser.getText();
                default -> parser.skipChildren();
            }
        }
        boolean cancel = type.equals("cancel");
        if (!(cancel || type.equals("approve")) || transferId.isEmpty() || epoch < 0) {
            throw new JsonParseException(parser, "type (approve or cancel), transfer_id and epoch are required");
        }
        try {
            return new ApprovalRequest(
                    cancel,
                    transferId,
                    epoch,
                    site,
                    payer,
                    payee,
                    amount,
                    Instant.parse(deadline).toEpochMilli());
        } catch (DateTimeParseException exception) {
            throw new JsonParseException(parser, "deadline must be an RFC 3339 time", exception);
        }
    }
}
