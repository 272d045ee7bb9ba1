package io.sagaledger.engine.group;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.history.TransferRecord;
import io.sagaledger.engine.message.GroupMessage.LegStatus;
import io.sagaledger.model.GroupLeg;
import io.sagaledger.model.GroupMembership;
import io.sagaledger.model.TransferId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One shard's part of a group. It exists from before the commit until every leg has ended, so a cut that contains one of the group's
 * movements finds all the others on the shards that it reads. It is immutable, so a snapshot copies only a reference.
 */
public final class Branch {
    private final GroupMembership group;
    private final int participantId;
    private final boolean committed;
    private final Side[] sides;

    /** The number of sides with an unapplied movement. */
    private final int pendingSideCount;

    /**
     * What this shard knows of {@code leg}.
     *
     * @param status that of the leg's saga, if this shard has its payer
     * @param creditPending whether this shard has the payee and has not credited it yet
     */
    public record Side(GroupLeg leg, @Nullable LegStatus status, boolean creditPending) {
        public static Side ofPayee(GroupLeg leg) {
            return new Side(leg, null, true);
        }

        public static Side ofPayer(GroupLeg leg, TransferRecord saga, boolean creditPending) {
            return new Side(
                    leg,
                    new LegStatus(
                            leg.index(),
                            saga.getId(),
                            saga.getState(),
                            saga.getReason(),
                            saga.getFee(),
                            saga.getPayeeParticipantId()),
                    creditPending);
        }

        Side withCredit() {
            return new Side(leg, status, false);
        }

        public boolean isDebitPending() {
            return status != null && !status.state().isTerminal();
        }

        private int countPending() {
            return creditPending || isDebitPending() ? 1 : 0;
        }

        private void writeTo(ByteWriter writer) {
            leg.writeTo(writer);
            writer.writeNullable(status, LegStatus::writeTo);

            writer.writeBoolean(creditPending);
        }

        private static Side readFrom(ByteReader reader) {
            return new Side(GroupLeg.readFrom(reader), reader.readNullable(LegStatus::readFrom), reader.readBoolean());
        }
    }

    private Branch(GroupMembership group, int participantId, boolean committed, Side[] sides, int pendingSideCount) {
        this.group = group;
        this.participantId = participantId;
        this.committed = committed;
        this.sides = sides;
        this.pendingSideCount = pendingSideCount;
    }

    /** {@code sides} must be in the order of their legs. */
    public static Branch create(GroupMembership group, int participantId, boolean committed, List<Side> sides) {
        int pendingSideCount = 0;
        for (Side side : sides) {
            pendingSideCount += side.countPending();
        }
        return new Branch(group, participantId, committed, sides.toArray(new Side[0]), pendingSideCount);
    }

    public GroupMembership group() {
        return group;
    }

    public int participantId() {
        return participantId;
    }

    /** Returns whether the decision or a credit has shown that the group is committed. */
    public boolean committed() {
        return committed;
    }

    /** Returns the legs that have their payer or payee on this shard, in order. The caller must not modify the list. */
    public List<Side> sides() {
        return Arrays.asList(sides);
    }

    @Nullable
    Side findSide(int legIndex) {
        int position = findPosition(legIndex);
        return position < 0 ? null : sides[position];
    }

    /** Returns the position in {@link #sides} of the leg with {@code legIndex}, or -1. It is at most {@code legIndex}. */
    private int findPosition(int legIndex) {
        int position = Math.min(legIndex, sides.length - 1);
        while (position >= 0 && sides[position].leg.index() != legIndex) {
            position--;
        }
        return position;
    }

    public TransferId getGroupId() {
        return group.groupId();
    }

    public Branch withCommit() {
        return committed ? this : new Branch(group, participantId, true, sides, pendingSideCount);
    }

    /** Replaces the side that has the leg of {@code side}. */
    Branch withSide(Side side) {
        int position = findPosition(side.leg.index());
        Side[] updated = sides.clone();
        updated[position] = side;
        int pendingDelta = side.countPending() - sides[position].countPending();
        return new Branch(group, participantId, committed, updated, pendingSideCount + pendingDelta);
    }

    /** Returns whether a leg that {@code payer} pays still depends on the coordinator's decision. */
    public boolean hasUndecidedDebit(long payer) {
        return !committed && sides().stream().anyMatch(side -> side.leg.payer() == payer && side.isDebitPending());
    }

    public boolean hasUnappliedMovements() {
        return pendingSideCount > 0;
    }

    /** Returns the statuses of the legs that this shard pays. */
    public List<LegStatus> listStatuses() {
        List<LegStatus> statuses = new ArrayList<>();
        for (Side side : sides) {
            if (side.status != null) {
                statuses.add(side.status);
            }
        }
        return statuses;
    }

    void writeTo(ByteWriter writer) {
        group.writeTo(writer);
        writer.writeVarLong(participantId);
        writer.writeBoolean(committed);
        writer.writeList(sides(), Side::writeTo);
    }

    static Branch readFrom(ByteReader reader) {
        return create(
                GroupMembership.readFrom(reader),
                reader.readVarInt(),
                reader.readBoolean(),
                reader.readList(Side::readFrom));
    }
}
