package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What recoveries without all sites have lost, as far as the shards can tell.
 *
 * @param count the transfers of which only one side survived, and the amounts without a transfer
 * @param missingAmounts by currency, the money that those transfers and fee sweeps removed from the ledger; negative if they added money
 * @param transfers some or all of those transfers
 */
public record Losses(long count, Map<String, Long> missingAmounts, List<Transfer> transfers, List<Gap> gaps) {
    public static final Losses NONE = new Losses(0, Map.of(), List.of(), List.of());

    /**
     * A transfer between two shards of which one side was lost.
     *
     * @param payee 0 for an amount without a transfer: duplicated fees, or the sum of the losses that level 2 did not store
     * @param debitMissing true if the payee was credited and the payer not debited, false for the reverse
     * @param timeMillis the time of the credit
     * @param payer 0 if only the lost side knew it; {@code payerParticipantId} is then unknown too
     */
    public record Transfer(
            TransferId id,
            boolean debitMissing,
            long payee,
            String currency,
            long amount,
            long timeMillis,
            long payer,
            int payerParticipantId,
            int payeeParticipantId) {
        public static final Comparator<Transfer> ORDER = Comparator.<Transfer>comparingLong(
                        transfer -> transfer.id.sequence())
                .thenComparingLong(transfer -> transfer.id.keyHash())
                .thenComparing(Transfer::debitMissing);

        public static Transfer readFrom(ByteReader reader) {
            return new Transfer(
                    TransferId.readFrom(reader),
                    reader.readBoolean(),
                    reader.readVarLong(),
                    reader.readString().intern(),
                    reader.readVarLong(),
                    reader.readVarLong(),
                    reader.readVarLong(),
                    (int) reader.readSignedVarLong(),
                    (int) reader.readSignedVarLong());
        }

        public void writeTo(ByteWriter writer) {
            id.writeTo(writer);
            writer.writeBoolean(debitMissing);
            writer.writeVarLong(payee);
            writer.writeString(currency);
            writer.writeVarLong(amount);
            writer.writeVarLong(timeMillis);
            writer.writeVarLong(payer);
            writer.writeSignedVarLong(payerParticipantId);
            writer.writeSignedVarLong(payeeParticipantId);
        }

        public static Transfer ofAmount(TransferId id, String currency, long missingAmount, long timeMillis) {
            return new Transfer(
                    id,
                    missingAmount < 0,
                    0,
                    currency,
                    Math.abs(missingAmount),
                    timeMillis,
                    0,
                    Response.Transfer.UNKNOWN_PARTICIPANT,
                    Response.Transfer.UNKNOWN_PARTICIPANT);
        }

        public boolean hasPayee() {
            return payee != 0;
        }

        public Transfer toMissingCredit() {
            return new Transfer(
                    id, false, payee, currency, amount, timeMillis, payer, payerParticipantId, payeeParticipantId);
        }

        public long getMissingAmount() {
            return debitMissing ? -amount : amount;
        }
    }

    /** A lost transfer with the names of those participants that are known. */
    public record Listing(
            Transfer transfer,
            @Nullable String payerParticipant,
            @Nullable String payeeParticipant) {
        public static Listing readFrom(ByteReader reader) {
            return new Listing(Transfer.readFrom(reader), reader.readNullableString(), reader.readNullableString());
        }

        public void writeTo(ByteWriter writer) {
            transfer.writeTo(writer);
            writer.writeNullableString(payerParticipant);
            writer.writeNullableString(payeeParticipant);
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

    public Losses withTransfers(List<Transfer> newTransfers) {
        return new Losses(count, missingAmounts, newTransfers, gaps);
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
