package io.sagaledger.consensus;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;

/**
 * The rarely changing state of a replica. Peers cache it, so one heartbeat per node pair reasserts it for all groups.
 *
 * @param supportsLeader the replica withholds its vote for as long as it receives frames from the leader of {@code term}
 * @param releasedTerm the highest term whose leader is known to have given up its lease permanently
 * @param connectedSiteCount the members, including itself, with which the replica exchanges frames in both directions
 */
record ReplicaSummary(
        int group,
        Lineage lineage,
        long term,
        Incarnations incarnations,
        Role role,
        boolean supportsLeader,
        long releasedTerm,
        Health health,
        int connectedSiteCount) {
    static ReplicaSummary readFrom(ByteReader reader) {
        return new ReplicaSummary(
                reader.readVarInt(),
                Lineage.readFrom(reader),
                Fields.readCounter(reader),
                Incarnations.readFrom(reader),
                reader.readCode(Role.CODES),
                reader.readBoolean(),
                Fields.readCounter(reader),
                reader.readCode(Health.CODES),
                reader.readByte());
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarLong(group);
        lineage.writeTo(writer);
        writer.writeVarLong(term);
        incarnations.writeTo(writer);
        writer.writeCode(role);
        writer.writeBoolean(supportsLeader);
        writer.writeVarLong(releasedTerm);
        writer.writeCode(health);
        writer.writeByte(connectedSiteCount);
    }
}
