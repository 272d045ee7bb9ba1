package io.sagaledger.engine.history;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.context.KeyHasher;
import io.sagaledger.model.PackedKey;
import io.sagaledger.replica.machine.HistoryReader;
import org.jspecify.annotations.Nullable;

/**
 * A sparse index of one account's entries by sequence. Every {@link #INTERVAL}th entry is followed by an indexed history record that
 * points to it, so the key index finds it, and the account needs no further state.
 */
record EntryIndex(KeyHasher hasher, int shard, long account) {
    static final int INTERVAL = 256;

    private static final int TYPE_CODE = 0x4E;

    /** No account is negative, so no client can choose this hash. */
    static long hashKey(KeyHasher hasher, long account, long sequence) {
        return hasher.hashKey(-account, new PackedKey(0, sequence, null));
    }

    static void writeRecord(long entryOffset, ByteWriter writer) {
        writer.writeByte(TYPE_CODE);
        writer.writeVarLong(entryOffset);
    }

    /**
     * Returns the oldest indexed entry at or after {@code timeMillis}, or null. An entry without an index record is deleted or from before
     * level 3, and so older than all that have one.
     */
    @Nullable
    EntryRecord findOldestEntryFrom(HistoryReader history, long timeMillis, long lastSequence) {
        EntryRecord oldest = null;
        long low = 1;
        long high = lastSequence / INTERVAL;
        while (low <= high) {
            long middle = (low + high) >>> 1;
            EntryRecord record = findEntry(history, middle * INTERVAL, timeMillis);
            if (record == null || record.entry().timeMillis() < timeMillis) {
                low = middle + 1;
            } else {
                oldest = record;
                high = middle - 1;
            }
        }
        return oldest;
    }

    private @Nullable EntryRecord findEntry(HistoryReader history, long sequence, long minTimeMillis) {
        return history.findNewest(hashKey(hasher, account, sequence), minTimeMillis, indexed -> {
            ByteReader reader = indexed.content();
            EntryRecord record = !indexed.hasRow() && reader.readByte() == TYPE_CODE
                    ? EntryRecord.readFrom(history, shard, reader.readVarLong())
                    : null;
            return record != null
                            && record.account() == account
                            && record.entry().sequence() == sequence
                    ? record
                    : null;
        });
    }
}
