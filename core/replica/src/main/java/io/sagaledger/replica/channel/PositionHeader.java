package io.sagaledger.replica.channel;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;

/**
 * The state of the destination replica whose positions follow.
 *
 * @param ownerSite the site that proposed its last applied entry, or {@link io.sagaledger.consensus.NodeIds#NONE}
 * @param cutNumber its cut number, which is at least that at which it applied each reported message
 * @param serving false if its positions may be late
 */
record PositionHeader(int destination, int ownerSite, long cutNumber, boolean serving) {
    static PositionHeader readFrom(ByteReader reader) {
        return new PositionHeader(
                reader.readVarInt(), (int) reader.readSignedVarLong(), reader.readVarLong(), reader.readBoolean());
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarLong(destination);
        writer.writeSignedVarLong(ownerSite);
        writer.writeVarLong(cutNumber);
        writer.writeBoolean(serving);
    }
}
