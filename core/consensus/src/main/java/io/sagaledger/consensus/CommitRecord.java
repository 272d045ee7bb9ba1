package io.sagaledger.consensus;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;

/**
 * What a replica persists about the committed part of its log. No acknowledgement waits for it. After a restart it distinguishes
 * committed entries that a new generation abandoned, which are set aside and reported, from entries that never committed.
 */
record CommitRecord(int group, EntryId committed, Lineage lineage) {
    static CommitRecord createInitial(int group) {
        return new CommitRecord(group, new EntryId(0, 0), Lineage.INITIAL);
    }

    static CommitRecord readFrom(ByteReader reader) {
        return new CommitRecord(reader.readVarInt(), EntryId.readFrom(reader), Lineage.readFrom(reader));
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarLong(group);
        committed.writeTo(writer);
        lineage.writeTo(writer);
    }
}
