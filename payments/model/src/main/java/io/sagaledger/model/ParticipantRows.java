package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * The rows of a report on participants, as consecutive columns in {@code values}.
 *
 * @param namesById supplied by the control shard, because it knows every participant at a cut
 */
public record ParticipantRows(Map<Integer, String> namesById, long[] values) {
    private static final long BYTES_PER_NAME = 64;

    long estimateHeapBytes() {
        return BYTES_PER_NAME * namesById.size() + (long) Long.BYTES * values.length;
    }

    void writeTo(ByteWriter writer) {
        writer.writeList(namesById.entrySet(), (entry, target) -> {
            target.writeVarLong(entry.getKey());
            target.writeString(entry.getValue());
        });
        writer.writeVarLongs(values);
    }

    static ParticipantRows readFrom(ByteReader reader) {
        Map<Integer, String> namesById = new HashMap<>();
        for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
            namesById.put(reader.readVarInt(), reader.readString());
        }
        return new ParticipantRows(namesById, reader.readVarLongs());
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof ParticipantRows rows
                && namesById.equals(rows.namesById)
                && Arrays.equals(values, rows.values);
    }

    @Override
    public int hashCode() {
        return Objects.hash(namesById, Arrays.hashCode(values));
    }
}
