package io.sagaledger.gateway.iso;

import io.sagaledger.gateway.json.Fields;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.FieldSet;
import io.sagaledger.model.operation.transfer.CreateTransfer;

/**
 * The query of {@code POST /v1/iso20022}, which applies to each credit transfer of the message.
 *
 * @param deadlineMillis {@link CreateTransfer#NO_DEADLINE} if the query has none
 */
public record MessageOptions(boolean waitsForOutcome, long timeoutMillis, long deadlineMillis) {
    public static final FieldSet PARAMETERS = FieldSet.of(Field.WAIT, Field.TIMEOUT_MS, Field.DEADLINE);

    public static MessageOptions parseFields(Fields fields) {
        return new MessageOptions(
                fields.isAlternativeSelected(Field.WAIT, "accepted", "terminal"),
                CreateTransfer.parseTimeoutMillis(fields),
                fields.getTimeMillis(Field.DEADLINE, CreateTransfer.NO_DEADLINE));
    }
}
