package io.sagaledger.engine.history;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.model.AuditLogRecord;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.api.Operations;
import io.sagaledger.model.operation.audit.OperatorActions;
import io.sagaledger.replica.machine.HistoryReader;
import io.sagaledger.replica.machine.HistoryRecord;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An operator's write, as a history record that is linked to the shard's previous one. It stores the request, which is shorter than
 * its description and has a fixed encoding.
 *
 * @param previousOffset 0 in the shard's first record
 */
public record OperatorWriteRecord(long previousOffset, long timeMillis, String actor, int tokenId, Request write) {
    private static final int TYPE_CODE = 0x42;

    /** Does not advance the content of {@code record}. */
    static boolean isOperatorWrite(HistoryRecord record) {
        return !record.hasRow()
                && !record.indexed()
                && record.content().duplicate().readByte() == TYPE_CODE;
    }

    static long readTimeMillis(HistoryRecord record) {
        ByteReader reader = record.content();
        reader.readByte();
        reader.readVarLong();
        return reader.readVarLong();
    }

    /** Follows the links from {@code firstOffset}, which a client chose. Runs off the apply thread. */
    public static Response readPage(HistoryReader history, long firstOffset, int limit) {
        OperatorWriteRecord record;
        try {
            record = readFrom(history, firstOffset);
        } catch (MalformedDataException _) {
            return Problems.createInvalidCursor(firstOffset);
        }
        List<AuditLogRecord> records = new ArrayList<>();
        long offset = firstOffset;
        while (record != null && records.size() < limit) {
            records.add(new AuditLogRecord(
                    offset,
                    record.timeMillis,
                    record.actor,
                    record.tokenId,
                    OperatorActions.describeWrite(record.write)));
            offset = record.previousOffset;
            record = readFrom(history, offset);
        }
        return new Response.AuditRecords(records, record == null ? 0 : offset);
    }

    /** Returns null for {@code offset} 0, and if retention dropped the record. */
    private static @Nullable OperatorWriteRecord readFrom(HistoryReader history, long offset) {
        HistoryRecord stored = offset == 0 ? null : history.readRecord(offset);
        if (stored == null) {
            return null;
        }
        if (!isOperatorWrite(stored)) {
            throw new MalformedDataException("the record at offset=%d is no operator's write".formatted(offset));
        }
        ByteReader reader = stored.content();
        reader.readByte();
        return new OperatorWriteRecord(
                offset - reader.readVarLong(),
                reader.readVarLong(),
                reader.readString(),
                reader.readVarInt(),
                Operations.readRequest(reader));
    }

    void writeTo(long offset, ByteWriter writer) {
        writer.writeByte(TYPE_CODE);
        writer.writeVarLong(offset - previousOffset);
        writer.writeVarLong(timeMillis);
        writer.writeString(actor);
        writer.writeVarLong(tokenId);
        write.writeTo(writer);
    }
}
