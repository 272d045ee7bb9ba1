package io.sagaledger.model.operation.cap;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.IdempotencyKeys;
import io.sagaledger.model.Request;
import io.sagaledger.model.Settlement;
import io.sagaledger.model.api.ApiRoute;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.FieldParsers;
import io.sagaledger.model.api.FieldSet;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.RequestFields;
import io.sagaledger.model.api.ResultShape;
import io.sagaledger.model.api.RouteCall;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;

/**
 * Books a {@link Settlement} of the participant {@code name}. Its key never expires, so a second execution changes nothing.
 *
 * @param key the key itself, not its spelling in a header
 */
public record BookSettlement(String name, String key, String currency, int window, long amount)
        implements Request.ForParticipant {
    static final String PATH = "/v1/participants/{name}/settlements";

    /** A round's messages share their frames and log entries with those of other caps, so they cost less than the requests of a read. */
    private static final int SHARDS_PER_FAN_OUT_REQUEST = 8;

    public static final OperationSpec<BookSettlement> SPEC = new OperationSpec<>(
            212,
            FeatureLevel.LEVEL_5,
            BookSettlement.class,
            Authorization.OPERATOR,
            WorkClass.CONTROL_WRITE,
            ShardKey.PARTICIPANT,
            Idempotency.NATURAL,
            BookSettlement::readFields,
            List.of(new ApiRoute(
                    "book_settlement",
                    "POST " + PATH,
                    FieldSet.of(Field.NAME, Field.KEY),
                    FieldSet.of(Field.CURRENCY, Field.WINDOW, Field.AMOUNT),
                    ResultShape.STORED_OBJECT,
                    BookSettlement::executeRoute)));

    /** A settlement can start a round of its cap's pool with every shard, so the number of concurrent ones falls with the shard count. */
    private static void executeRoute(RequestFields fields, RouteCall call) {
        BookSettlement request = parseFields(fields);
        call.runFanOut(
                Math.ceilDiv(fields.getShardCount(), SHARDS_PER_FAN_OUT_REQUEST), () -> call.submitRequest(request));
    }

    private static BookSettlement parseFields(RequestFields fields) {
        long amount = fields.getInteger(Field.AMOUNT, -RequestFields.MAX_INTEGER, RequestFields.MAX_INTEGER);
        if (amount == 0) {
            throw fields.createInvalidField(Field.AMOUNT, "must be positive for a pay-in or negative for a payout");
        }
        return new BookSettlement(
                FieldParsers.parseParticipantName(fields, Field.NAME),
                IdempotencyKeys.parseSpelling(fields.getKeySpelling()),
                FieldParsers.parseCurrency(fields),
                (int) fields.getIntegerOrDefault(Field.WINDOW, 1, Integer.MAX_VALUE, Settlement.NO_WINDOW),
                amount);
    }

    /** Returns whether this request repeats the one that booked {@code original}, which has the same key. */
    public boolean isRetryOf(Settlement original) {
        return currency.equals(original.currency()) && window == original.window() && amount == original.amount();
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeString(name);
        writer.writeString(key);
        writer.writeString(currency);
        writer.writeVarLong(window);
        writer.writeSignedVarLong(amount);
    }

    private static BookSettlement readFields(ByteReader reader) {
        return new BookSettlement(
                reader.readString(),
                reader.readString(),
                reader.readString(),
                reader.readVarInt(),
                reader.readSignedVarLong());
    }
}
