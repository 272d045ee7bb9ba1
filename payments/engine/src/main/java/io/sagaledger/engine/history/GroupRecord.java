package io.sagaledger.engine.history;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.replica.machine.HistoryReader;
import io.sagaledger.replica.machine.HistoryRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The outcome of a transfer group, as a history record under the hash of its key. */
public record GroupRecord(Response.GroupStatus status, boolean committed, long timeMillis) {
    private static final int TYPE_CODE = 0x48;

    /** Returns null if {@code record} is of another type. Does not advance its content. */
    static @Nullable GroupRecord readIfGroup(HistoryRecord record) {
        if (record.hasRow() || !record.indexed()) {
            return null;
        }
        ByteReader reader = record.content().duplicate();
        return reader.readByte() == TYPE_CODE
                ? new GroupRecord(Response.GroupStatus.readFields(reader), reader.readBoolean(), reader.readVarLong())
                : null;
    }

    static @Nullable GroupRecord readIfMatching(HistoryRecord record, TransferId id) {
        GroupRecord group = readIfGroup(record);
        return group != null && group.status.id().equals(id) ? group : null;
    }

    /** Returns the id of the first group in {@code records} that ended at or after {@code minEndMillis}, or null. */
    public static @Nullable TransferId findFirstId(List<HistoryRecord> records, long minEndMillis) {
        for (HistoryRecord record : records) {
            GroupRecord group = readIfGroup(record);
            if (group != null && group.timeMillis >= minEndMillis) {
                return group.status.id();
            }
        }
        return null;
    }

    public static @Nullable GroupRecord findById(HistoryReader history, TransferId id) {
        return findById(history, id, Long.MIN_VALUE);
    }

    /** Reads no archived record before {@code minTimeMillis}. */
    public static @Nullable GroupRecord findById(HistoryReader history, TransferId id, long minTimeMillis) {
        return history.findNewest(id.keyHash(), minTimeMillis, record -> readIfMatching(record, id));
    }

    void writeTo(ByteWriter writer) {
        writer.writeByte(TYPE_CODE);
        status.writeFields(writer);
        writer.writeBoolean(committed);
        writer.writeVarLong(timeMillis);
    }
}
