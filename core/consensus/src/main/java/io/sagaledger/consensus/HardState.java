package io.sagaledger.consensus;

import static io.sagaledger.consensus.NodeIds.SITE_COUNT;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.util.Arrays;

/**
 * What a replica persists besides its entries.
 *
 * @param votedSite the site voted for in {@code term}, or {@link NodeIds#NONE}
 * @param diskState {@code INTACT}, or the reason for a recovery that has not finished
 * @param checkpointIndex entries up to here may be missing from the WAL
 */
record HardState(
        int group,
        int[] members,
        long term,
        int votedSite,
        Incarnations incarnations,
        DiskState diskState,
        long checkpointIndex) {
    static HardState createInitial(GroupSpec spec, DiskState diskState) {
        return new HardState(spec.group(), spec.members(), 0, NodeIds.NONE, Incarnations.INITIAL, diskState, 0);
    }

    static HardState readFrom(ByteReader reader) {
        int group = reader.readVarInt();
        int[] members = new int[SITE_COUNT];
        Arrays.setAll(members, _ -> reader.readVarInt());
        return new HardState(
                group,
                members,
                Fields.readCounter(reader),
                (int) reader.readSignedVarLong(),
                Incarnations.readFrom(reader),
                reader.readCode(DiskState.CODES),
                Fields.readCounter(reader));
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarLong(group);
        for (int member : members) {
            writer.writeVarLong(member);
        }
        writer.writeVarLong(term);
        writer.writeSignedVarLong(votedSite);
        incarnations.writeTo(writer);
        writer.writeCode(diskState);
        writer.writeVarLong(checkpointIndex);
    }
}
