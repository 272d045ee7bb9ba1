package io.sagaledger.engine.history;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.engine.state.Stamp;
import io.sagaledger.ledger.Account;
import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferId;
import io.sagaledger.replica.machine.HistoryReader;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * An account entry in the history, linked to the account's previous entry.
 *
 * <p>A settle entry omits its account, transfer id and time, and points to the record of its transfer, which has them.
 *
 * @param previousOffset 0 in the account's first entry
 */
public record EntryRecord(long account, long previousOffset, AccountEntry entry) {

    /** Writes the fields that every entry has, for a change that {@code account} already reflects. */
    public static void writeChange(
            Account account, AccountEntry.Type type, long amount, long offset, ByteWriter writer) {
        writer.writeCode(type);
        writer.writeVarLong(account.getLastEntryOffset() == 0 ? 0 : offset - account.getLastEntryOffset());
        writer.writeVarLong(account.getSequence() + 1);
        writer.writeVarLong(amount);
        writer.writeVarLong(account.getBalance());
        writer.writeVarLong(account.getHeld());
    }

    /** Completes any entry but a settle entry. */
    public static void writeOrigin(long account, @Nullable TransferId id, long timeMillis, ByteWriter writer) {
        writer.writeVarLong(account);
        if (id != null) {
            id.writeTo(writer);
        }
        writer.writeVarLong(timeMillis);
    }

    /** Returns the entry at {@code offset}, or null if retention dropped it. */
    public static @Nullable EntryRecord readFrom(HistoryReader history, int shard, long offset) {
        ByteReader reader = history.readRecord(offset);
        return reader == null
                ? null
                : decodeEntry(reader, offset, distance -> readTransferOrigin(history, shard, offset - distance));
    }

    /** Decodes an entry that needs no other record, and returns null for a settle entry. {@code previousOffset} is meaningless. */
    static @Nullable EntryRecord readUnlessSettle(ByteReader reader) {
        return decodeEntry(reader, 0, _ -> null);
    }

    private static @Nullable EntryRecord decodeEntry(
            ByteReader reader, long offset, LongFunction<@Nullable Origin> settleOrigins) {
        AccountEntry.Type type = reader.readCode(AccountEntry.Type.CODES);
        long previousDistance = reader.readVarLong();
        long sequence = reader.readVarLong();
        long amount = reader.readVarLong();
        long balance = reader.readVarLong();
        long held = reader.readVarLong();
        Origin origin =
                type == AccountEntry.Type.SETTLE ? settleOrigins.apply(reader.readVarLong()) : readOrigin(reader, type);
        if (origin == null) {
            return null;
        }
        return new EntryRecord(
                origin.account(),
                previousDistance == 0 ? 0 : offset - previousDistance,
                new AccountEntry(sequence, origin.id(), type, amount, balance, held, origin.timeMillis()));
    }

    /** Returns the time of the first retained entry from about {@code minOffset} that has its own time, or {@link Long#MAX_VALUE}. */
    public static long readFirstEntryMillis(HistoryReader history, long minOffset) {
        long[] timeMillis = {Long.MAX_VALUE};
        history.visitRecords(minOffset, (indexed, _, content) -> {
            EntryRecord record = indexed ? null : readUnlessSettle(content);
            if (record != null) {
                timeMillis[0] = record.entry().timeMillis();
            }
            return record == null;
        });
        return timeMillis[0];
    }

    private static Origin readOrigin(ByteReader reader, AccountEntry.Type type) {
        return new Origin(
                reader.readVarLong(),
                type == AccountEntry.Type.OPENING ? null : TransferId.readFrom(reader),
                reader.readVarLong());
    }

    private static @Nullable Origin readTransferOrigin(HistoryReader history, int shard, long transferOffset) {
        HistoryReader.Scan scan = history.scanIndexed(transferOffset, 1);
        if (scan == null || scan.records().isEmpty()) {
            return null;
        }
        TransferRecord transfer =
                TransferRecords.readTransfer(shard, scan.records().getFirst());
        Stamp settled = transfer.findStep(Step.Name.SETTLE);
        if (settled == null) {
            throw new MalformedDataException(
                    "the transfer at transferOffset=%d has no settle step".formatted(transferOffset));
        }
        return new Origin(transfer.getPayer(), transfer.getId(), settled.timeMillis());
    }

    private record Origin(long account, @Nullable TransferId id, long timeMillis) {}
}
