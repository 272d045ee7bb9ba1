package io.sagaledger.engine.table;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.ChunkReader;
import io.sagaledger.codec.SnapshotPart;
import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.engine.message.Stamp;
import io.sagaledger.ledger.table.ScratchSpace;
import io.sagaledger.ledger.table.ScratchTable;
import io.sagaledger.model.Reason;
import io.sagaledger.model.SettlementWindow;
import io.sagaledger.model.TransferId;
import org.jspecify.annotations.Nullable;

/** The outcomes of the deposits and withdrawals that booked losses to this shard's accounts. Unlike their idempotency keys, they never expire. */
public final class BookingReceipts {
    private final MachineContext context;
    private final ScratchTable<Receipt> receipts;

    /** {@code refusal} is null if the money moved. */
    public record Receipt(
            TransferId id,
            long account,
            String key,
            Stamp stamp,
            int window,
            @Nullable Reason refusal) {
        private void writeTo(ByteWriter writer) {
            id.writeTo(writer);
            writer.writeVarLong(account);
            if (window != SettlementWindow.NONE) {
                // Levels 3 and 4 have no window, and no key is empty.
                writer.writeString("");
                writer.writeVarLong(window);
            }
            writer.writeString(key);
            stamp.writeTo(writer, 0);
            writer.writeNullableCode(refusal);
        }

        private static Receipt readFrom(ByteReader reader) {
            TransferId id = TransferId.readFrom(reader);
            long account = reader.readVarLong();
            String keyOrMarker = reader.readString();
            int window = keyOrMarker.isEmpty() ? reader.readVarInt() : SettlementWindow.NONE;
            return new Receipt(
                    id,
                    account,
                    keyOrMarker.isEmpty() ? reader.readString() : keyOrMarker,
                    Stamp.readFrom(reader, 0),
                    window,
                    reader.readNullableCode(Reason.CODES));
        }
    }

    public BookingReceipts(MachineContext context, ScratchSpace space) {
        this.context = context;
        receipts = new ScratchTable<>(space, Receipt::writeTo, Receipt::readFrom);
    }

    public @Nullable Receipt findReceipt(long account, String key) {
        return receipts.listValues(context.hashKey(account, key)).stream()
                .filter(receipt -> receipt.account() == account && receipt.key().equals(key))
                .findFirst()
                .orElse(null);
    }

    public void addReceipt(Receipt receipt) {
        receipts.addValue(context.hashKey(receipt.account(), receipt.key()), receipt);
    }

    public SnapshotPart takeSnapshot() {
        return context.getRules().repairsLosses() ? receipts.takeSnapshot() : _ -> {};
    }

    public void restore(ChunkReader chunks) {
        if (context.getRules().repairsLosses()) {
            receipts.restore(chunks, this::addReceipt);
        }
    }
}
