package io.sagaledger.consensus;

import static io.sagaledger.consensus.NodeIds.SITE_COUNT;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a replica persists besides its entries.
 *
 * @param votedSite the site voted for in {@code term}, or {@link NodeIds#NONE}
 * @param diskState {@code INTACT}, or the reason for a recovery that has not finished
 * @param checkpointIndex entries up to here may be missing from the WAL
 * @param announcement null unless the replica is recovering from {@code LOST}
 */
record HardState(
        int group,
        int[] members,
        long term,
        int votedSite,
        Incarnations incarnations,
        DiskState diskState,
        long checkpointIndex,
        @Nullable Announcement announcement) {
    static HardState createInitial(GroupSpec spec, DiskState diskState) {
        return new HardState(spec.group(), spec.members(), 0, NodeIds.NONE, Incarnations.INITIAL, diskState, 0, null);
    }

    /** Reads the rest of a WAL record. */
    static List<HardState> readStates(ByteReader reader) {
        List<HardState> states = reader.readList(HardState::readFrom);
        return reader.hasRemaining()
                ? states.stream()
                        .map(state -> state.withAnnouncement(reader.readNullable(Announcement::readFrom)))
                        .toList()
                : states;
    }

    /** The announcements follow only if there is one. A record without them discards earlier ones, which is safe. */
    static void writeStates(List<HardState> states, boolean withAnnouncements, ByteWriter writer) {
        writer.writeList(states, HardState::writeTo);
        if (withAnnouncements && states.stream().anyMatch(state -> state.announcement != null)) {
            states.forEach(state -> writer.writeNullable(state.announcement, Announcement::writeTo));
        }
    }

    private HardState withAnnouncement(@Nullable Announcement stored) {
        return new HardState(group, members, term, votedSite, incarnations, diskState, checkpointIndex, stored);
    }

    private static HardState readFrom(ByteReader reader) {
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
                Fields.readCounter(reader),
                null);
    }

    private void writeTo(ByteWriter writer) {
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
