package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What recoveries without all sites have lost, as far as the shards can tell.
 *
 * @param count the transfers of which only one side survived
 * @param missingAmounts by currency, the money that those transfers and fee sweeps removed from the ledger; negative if they added money
 * @param transfers some or all of those transfers
 */
public record Losses(long count, Map<String, Long> missingAmounts, List<Transfer> transfers, List<Gap> gaps) {
    public static final Losses NONE = new Losses(0, Map.of(), List.of(), List.of());

    /**
     * A transfer between two shards of which one side was lost.
     *
     * @param debitMissing true if the payee was credited and the payer not debited, false for the reverse
     * @param timeMillis the time of the credit
     */
    public record Transfer(
            TransferId id, boolean debitMissing, long payee, String currency, long amount, long timeMillis) {
        public static Transfer readFrom(ByteReader reader) {
            return new Transfer(
                    TransferId.readFrom(reader),
                    reader.readBoolean(),
                    reader.readVarLong(),
                    reader.readString(),
                    reader.readVarLong(),
                    reader.readVarLong());
        }

        public void writeTo(ByteWriter writer) {
            id.writeTo(writer);
            writer.writeBoolean(debitMissing);
            writer.writeVarLong(payee);
            writer.writeString(currency);
            writer.writeVarLong(amount);
            writer.writeVarLong(timeMillis);
        }

        public long getMissingAmount() {
            return debitMissing ? -amount : amount;
        }
    }

    /** The time between the last entry that a recovery of {@code shard} found and its first new one. Any write in it is lost. */
    public record Gap(int shard, long startMillis, long endMillis) {
        public static Gap readFrom(ByteReader reader) {
            return new Gap(reader.readVarInt(), reader.readVarLong(), reader.readVarLong());
        }

        public void writeTo(ByteWriter writer) {
            writer.writeVarLong(shard);
            writer.writeVarLong(startMillis);
            writer.writeVarLong(endMillis);
        }
    }

    public static Losses readFrom(ByteReader reader) {
        return new Losses(
                reader.readVarLong(),
                reader.readMap(ByteReader::readSignedVarLong),
                reader.readList(Transfer::readFrom),
                reader.readList(Gap::readFrom));
    }

    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(count);
        writer.writeMap(missingAmounts, (amount, target) -> target.writeSignedVarLong(amount));
        writer.writeList(transfers, Transfer::writeTo);
        writer.writeList(gaps, Gap::writeTo);
    }

    public Losses plus(Losses other) {
        Map<String, Long> amounts = new TreeMap<>(missingAmounts);
        other.missingAmounts.forEach((currency, amount) -> amounts.merge(currency, amount, Long::sum));
        return new Losses(
                count + other.count,
                amounts,
                Stream.concat(transfers.stream(), other.transfers.stream()).toList(),
                Stream.concat(gaps.stream(), other.gaps.stream()).toList());
    }
}
