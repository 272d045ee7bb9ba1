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
        if (reader.hasRemaining()) {
            states = states.stream()
                    .map(state -> state.withExtensions(state.incarnations, reader.readNullable(Announcement::readFrom)))
                    .toList();
        }
        if (reader.hasRemaining()) {
            states = states.stream()
                    .map(state -> state.withExtensions(state.incarnations.readResumptions(reader), state.announcement))
                    .toList();
        }
        return states;
    }

    /** The announcements and then the resumptions follow only if needed. A record without them discards earlier ones, which is safe. */
    static void writeStates(List<HardState> states, ByteWriter writer) {
        writer.writeList(states, HardState::writeTo);
        boolean hasResumption = states.stream().anyMatch(state -> state.incarnations.hasResumption());
        if (hasResumption || states.stream().anyMatch(state -> state.announcement != null)) {
            states.forEach(state -> writer.writeNullable(state.announcement, Announcement::writeTo));
        }
        if (hasResumption) {
            states.forEach(state -> state.incarnations.writeResumptions(writer));
        }
    }

    /** Returns the state in which a replica joins a forced recovery. It cannot know whether its log is the greatest, so it recovers. */
    HardState enterGeneration(long generation) {
        return new HardState(
                group,
                members,
                Math.max(term, generation),
                NodeIds.NONE,
                incarnations,
                DiskState.LOST,
                checkpointIndex,
                null);
    }

    private HardState withExtensions(Incarnations extended, @Nullable Announcement stored) {
        return new HardState(group, members, term, votedSite, extended, diskState, checkpointIndex, stored);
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
                Incarnations.readValues(reader),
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
        incarnations.writeValues(writer);
        writer.writeCode(diskState);
        writer.writeVarLong(checkpointIndex);
    }
}
