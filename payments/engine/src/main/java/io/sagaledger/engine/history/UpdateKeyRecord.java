package io.sagaledger.engine.history;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.KeyCodec;
import io.sagaledger.replica.machine.HistoryReader;
import io.sagaledger.replica.machine.HistoryRecord;
import org.jspecify.annotations.Nullable;

/**
 * The idempotency key of an applied update of an account or of the settings, as an indexed history record.
 *
 * @param account 0 for the settings
 * @param requestHash tells a retry from another request with the same key
 * @param settingsVersion the shard's version of the settings after the update
 */
public record UpdateKeyRecord(long account, String key, long requestHash, long timeMillis, long settingsVersion) {
    private static final int TYPE_CODE = 0x41;

    /** Returns the newest record of {@code key} that is not older than {@code cutoffMillis}, or null. */
    public static @Nullable UpdateKeyRecord findNewest(
            HistoryReader history, long keyHash, long account, String key, long cutoffMillis) {
        for (HistoryRecord indexed : history.findByKeyHash(keyHash, cutoffMillis)) {
            UpdateKeyRecord record = readIfUpdateKey(indexed);
            if (record != null
                    && record.account == account
                    && record.key.equals(key)
                    && record.timeMillis >= cutoffMillis) {
                return record;
            }
        }
        return null;
    }

    /** Does not advance the content of {@code record}. */
    static @Nullable UpdateKeyRecord readIfUpdateKey(HistoryRecord record) {
        ByteReader reader = record.content().duplicate();
        return record.indexed() && !record.hasRow() && reader.readByte() == TYPE_CODE
                ? new UpdateKeyRecord(
                        reader.readVarLong(),
                        KeyCodec.readKey(reader),
                        reader.readLong(),
                        reader.readVarLong(),
                        reader.readVarLong())
                : null;
    }

    void writeTo(ByteWriter writer) {
        writer.writeByte(TYPE_CODE);
        writer.writeVarLong(account);
        KeyCodec.writeKey(key, writer);
        writer.writeLong(requestHash);
        writer.writeVarLong(timeMillis);
        writer.writeVarLong(settingsVersion);
    }
}
