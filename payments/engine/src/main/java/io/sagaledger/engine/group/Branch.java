package io.sagaledger.engine.group;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.history.TransferRecord;
import io.sagaledger.engine.message.GroupMessage.LegStatus;
import io.sagaledger.model.GroupLeg;
import io.sagaledger.model.GroupMembership;
import io.sagaledger.model.TransferId;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * One shard's part of a group. It exists from before the commit until every leg has ended, so a cut that contains one of the group's
 * movements finds all the others on the shards that it reads. It is immutable, so a snapshot copies only a reference.
 *
 * @param committed whether the decision or a credit has shown that the group is committed
 * @param sides the legs that have their payer or payee on this shard, by index
 */
public record Branch(GroupMembership group, int participantId, boolean committed, PSortedMap<Integer, Side> sides) {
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

        private void writeTo(ByteWriter writer) {
            leg.writeTo(writer);
            writer.writeNullable(status, LegStatus::writeTo);

            writer.writeBoolean(creditPending);
        }

        private static Side readFrom(ByteReader reader) {
            return new Side(GroupLeg.readFrom(reader), reader.readNullable(LegStatus::readFrom), reader.readBoolean());
        }
    }

    public static Branch create(GroupMembership group, int participantId, boolean committed, List<Side> sides) {
        PSortedMap<Integer, Side> sidesByIndex = TreePMap.empty();
        for (Side side : sides) {
            sidesByIndex = sidesByIndex.plus(side.leg.index(), side);
        }
        return new Branch(group, participantId, committed, sidesByIndex);
    }

    public TransferId getGroupId() {
        return group.groupId();
    }

    public Branch withCommit() {
        return new Branch(group, participantId, true, sides);
    }

    Branch withSide(Side side) {
        return new Branch(group, participantId, committed, sides.plus(side.leg.index(), side));
    }

    /** Returns whether a leg that {@code payer} pays still depends on the coordinator's decision. */
    public boolean hasUndecidedDebit(long payer) {
        return !committed
                && sides.values().stream().anyMatch(side -> side.leg.payer() == payer && side.isDebitPending());
    }

    public boolean hasUnappliedMovements() {
        return sides.values().stream().anyMatch(side -> side.creditPending || side.isDebitPending());
    }

    /** Returns the statuses of the legs that this shard pays. */
    public List<LegStatus> listStatuses() {
        return sides.values().stream()
                .map(Side::status)
                .filter(Objects::nonNull)
                .toList();
    }

    void writeTo(ByteWriter writer) {
        group.writeTo(writer);
        writer.writeVarLong(participantId);
        writer.writeBoolean(committed);
        writer.writeList(sides.values(), Side::writeTo);
    }

    static Branch readFrom(ByteReader reader) {
        return create(
                GroupMembership.readFrom(reader),
                reader.readVarInt(),
                reader.readBoolean(),
                reader.readList(Side::readFrom));
    }
}
