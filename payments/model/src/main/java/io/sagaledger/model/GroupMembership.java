package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;

/**
 * What makes a transfer a leg of a group.
 *
 * @param legsHash covers the payer, payee and amount of every leg, and tells a retry from another group with the same key
 */
public record GroupMembership(TransferId groupId, int legIndex, long legsHash) {
    /** Is odd, so the legs of a group have different hashes. */
    private static final long KEY_HASH_STRIDE = 0x9E3779B97F4A7C15L;

    public GroupMembership withLegIndex(int newLegIndex) {
        return new GroupMembership(groupId, newLegIndex, legsHash);
    }

    /** Returns the key hash in the leg's id. The first leg has that of the group's key, and a retry derives the same hashes. */
    public long getLegKeyHash() {
        return groupId.keyHash() + legIndex * KEY_HASH_STRIDE;
    }

    public void writeTo(ByteWriter writer) {
        groupId.writeTo(writer);
        writer.writeVarLong(legIndex);
        writer.writeLong(legsHash);
    }

    public static GroupMembership readFrom(ByteReader reader) {
        return new GroupMembership(TransferId.readFrom(reader), reader.readVarInt(), reader.readLong());
    }
}
