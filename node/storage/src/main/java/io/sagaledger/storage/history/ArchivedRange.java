package io.sagaledger.storage.history;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;

/**
 * A node of the tree of archived history. Tier 0 is a segment, which has pages. A higher tier has children. Both have a key index.
 *
 * @param epoch that in which it was created
 * @param version that of the catalog at the time. Both are part of the object keys, so no other generation or catalog writes there. Two uploaders of one key write the same content.
 * @param endMillis no frame that starts before {@code endPage} has a later log time
 */
public record ArchivedRange(
        ArchiveLocation location,
        long epoch,
        long version,
        int tier,
        long firstPage,
        long endPage,
        long endMillis,
        long keyCount) {
    public void writeTo(ByteWriter writer) {
        location.writeTo(writer);
        writer.writeVarLong(epoch);
        writer.writeVarLong(version);
        writer.writeVarLong(tier);
        writer.writeVarLong(firstPage);
        writer.writeVarLong(endPage);
        writer.writeVarLong(endMillis);
        writer.writeVarLong(keyCount);
    }

    public static ArchivedRange readFrom(ByteReader reader) {
        return new ArchivedRange(
                ArchiveLocation.readFrom(reader),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarInt(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong());
    }
}
