package io.sagaledger.engine.table;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * The rejections of messages whose creation time was too far ahead. Such a message is still valid when the history's record of its outcome has
 * expired, so this table keeps it until that validity ends.
 */
public final class EarlyRejections {
    /** An entry takes about 200 bytes. */
    public static final int MAX_COUNT_PER_PARTICIPANT = 256;

    private static final int MAX_COUNT = 2_048;

    private record Entry(int participantId, long markerHash, long endMillis) {}

    /** By the key hash of the outcome, in the order of their addition. */
    private final Map<Long, Entry> entries = new LinkedHashMap<>();

    private final Set<Long> markerHashes = new HashSet<>();

    /** Returns false if the table or the participant's share is full at {@code nowMillis}. */
    public boolean tryAddRejection(int participantId, long keyHash, long markerHash, long endMillis, long nowMillis) {
        if (entries.values().removeIf(entry -> entry.endMillis() <= nowMillis)) {
            markerHashes.clear();
            entries.values().forEach(entry -> markerHashes.add(entry.markerHash()));
        }
        long ownCount = entries.values().stream()
                .filter(entry -> entry.participantId() == participantId)
                .count();
        if (!entries.containsKey(keyHash) && (entries.size() >= MAX_COUNT || ownCount >= MAX_COUNT_PER_PARTICIPANT)) {
            return false;
        }
        addEntry(keyHash, new Entry(participantId, markerHash, endMillis));
        return true;
    }

    private void addEntry(long keyHash, Entry entry) {
        entries.put(keyHash, entry);
        markerHashes.add(entry.markerHash());
    }

    /** Returns whether {@code keyHash} is that of a rejection or of its id's marker. */
    public boolean containsKey(long keyHash) {
        return !entries.isEmpty() && (entries.containsKey(keyHash) || markerHashes.contains(keyHash));
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarLong(entries.size());
        entries.forEach((keyHash, entry) -> {
            writer.writeLong(keyHash);
            writer.writeVarLong(entry.participantId());
            writer.writeLong(entry.markerHash());
            writer.writeVarLong(entry.endMillis());
        });
    }

    void restore(ByteReader reader) {
        for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
            addEntry(reader.readLong(), new Entry(reader.readVarInt(), reader.readLong(), reader.readVarLong()));
        }
    }
}
