package io.sagaledger.engine.history;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.transaction.MessageKey;
import io.sagaledger.replica.machine.HistoryRecord;
import org.jspecify.annotations.Nullable;

/** The outcome of a message, as an indexed history record. */
public record MessageOutcomeRecord(MessageKey key, Response.MessageOutcome outcome, long timeMillis) {
    private static final int TYPE_CODE = 0x43;

    /** Returns null for any other record. Does not advance the content of {@code record}. */
    public static @Nullable MessageOutcomeRecord readIfOutcome(HistoryRecord record) {
        if (!record.indexed() || record.hasRow()) {
            return null;
        }
        ByteReader reader = record.content().duplicate();
        return reader.readByte() == TYPE_CODE
                ? new MessageOutcomeRecord(
                        MessageKey.readFrom(reader), Response.MessageOutcome.readFields(reader), reader.readVarLong())
                : null;
    }

    void writeTo(ByteWriter writer) {
        writer.writeByte(TYPE_CODE);
        key.writeTo(writer);
        outcome.writeFields(writer);
        writer.writeVarLong(timeMillis);
    }
}
