package io.sagaledger.engine.history;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.replica.machine.HistoryReader;
import org.jspecify.annotations.Nullable;

/**
 * The total of the refunds of one transfer, as an indexed history record. The newest record with a key supersedes the others.
 *
 * @param key identifies the original transfer
 * @param payer the account that refunded
 */
public record RefundTotalRecord(long key, long payer, long amount) {
    /** Above the codes of the entries, and below those of the transfers. */
    private static final int TYPE_CODE = 0x40;

    /** Returns the hash under which the total of {@code key} is indexed. No account is negative, so no client can choose it. */
    public static long hashKey(MachineContext context, long key) {
        return context.hashKey(-key, "");
    }

    public static @Nullable RefundTotalRecord findNewest(
            HistoryReader history, long keyHash, long key, long minTimeMillis) {
        return history.findNewest(keyHash, minTimeMillis, record -> {
            ByteReader reader = record.content();
            return !record.hasRow() && reader.readByte() == TYPE_CODE && reader.readVarLong() == key
                    ? new RefundTotalRecord(key, reader.readVarLong(), reader.readVarLong())
                    : null;
        });
    }

    void writeTo(ByteWriter writer) {
        writer.writeByte(TYPE_CODE);
        writer.writeVarLong(key);
        writer.writeVarLong(payer);
        writer.writeVarLong(amount);
    }
}
