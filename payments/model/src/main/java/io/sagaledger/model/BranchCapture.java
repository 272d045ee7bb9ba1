package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.util.List;

/**
 * What one shard had yet to apply of one committed group at a consistent cut.
 *
 * @param presumed whether the coordinator states this for a shard that does not know of the commit. The shard's own capture replaces it.
 */
public record BranchCapture(int shard, TransferId groupId, boolean presumed, List<Movement> unappliedMovements) {
    /** A credit of {@code amount} to {@code account}, or the settlement of its hold of {@code amount} plus {@code fee}. */
    public record Movement(
            long account,
            String currency,
            boolean credit,
            long amount,
            long fee,
            int payerParticipantId,
            int payeeParticipantId) {
        private void writeTo(ByteWriter writer) {
            writer.writeVarLong(account);

            writer.writeString(currency);
            writer.writeBoolean(credit);
            writer.writeVarLong(amount);
            writer.writeVarLong(fee);
            writer.writeSignedVarLong(payerParticipantId);
            writer.writeSignedVarLong(payeeParticipantId);
        }

        private static Movement readFrom(ByteReader reader) {
            return new Movement(
                    reader.readVarLong(),
                    reader.readString(),
                    reader.readBoolean(),
                    reader.readVarLong(),
                    reader.readVarLong(),
                    (int) reader.readSignedVarLong(),
                    (int) reader.readSignedVarLong());
        }

        public long getBalanceChange() {
            return credit ? amount : 0;
        }

        public long getHeldChange() {
            return credit ? 0 : -(amount + fee);
        }
    }

    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(shard);
        groupId.writeTo(writer);
        writer.writeBoolean(presumed);
        writer.writeList(unappliedMovements, Movement::writeTo);
    }

    public static BranchCapture readFrom(ByteReader reader) {
        return new BranchCapture(
                reader.readVarInt(),
                TransferId.readFrom(reader),
                reader.readBoolean(),
                reader.readList(Movement::readFrom));
    }
}
