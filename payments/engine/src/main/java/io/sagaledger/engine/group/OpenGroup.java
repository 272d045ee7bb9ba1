package io.sagaledger.engine.group;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.message.GroupMessage.LegStatus;
import io.sagaledger.model.GroupLeg;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import io.sagaledger.replica.machine.Sharding;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The coordinator's record of a group that has not ended. It is immutable, so a snapshot copies only a reference.
 *
 * @param details the encoded {@link SagaDetails} of the first leg
 * @param unopenedShards the shards that have not reported their branch yet, or since the reset of their channels; never modified
 */
public record OpenGroup(
        TransferId id,
        int participantId,
        long startMillis,
        long deadlineMillis,
        byte[] details,
        List<GroupLeg> legs,
        LegStatuses legStatuses,
        BitSet unopenedShards,
        @Nullable Outcome outcome) {

    /** The coordinator's decision: the commit, or an abort for {@code reason}. */
    public record Outcome(@Nullable Reason reason, int failedLegIndex) {
        public static final Outcome COMMIT = new Outcome(null, Response.GroupStatus.NO_LEG);

        /** Returns the reason of the legs that did not fail. Their payees' participants must not learn the cause. */
        public @Nullable Reason getLegReason() {
            return reason == null ? null : Reason.GROUP_FAILED;
        }

        void writeTo(ByteWriter writer) {
            writer.writeNullableCode(reason);
            writer.writeSignedVarLong(failedLegIndex);
        }

        static Outcome readFrom(ByteReader reader) {
            return new Outcome(reader.readNullableCode(Reason.CODES), (int) reader.readSignedVarLong());
        }
    }

    /** Returns the shards of the payers and payees of {@code legs}. */
    public static BitSet listShards(List<GroupLeg> legs, Sharding sharding) {
        BitSet shards = new BitSet();
        for (GroupLeg leg : legs) {
            shards.set(sharding.getShard(leg.payer()));
            shards.set(sharding.getShard(leg.payee()));
        }
        return shards;
    }

    public OpenGroup withStatuses(List<LegStatus> statuses) {
        LegStatuses updated = legStatuses.withStatuses(statuses);
        return new OpenGroup(
                id, participantId, startMillis, deadlineMillis, details, legs, updated, unopenedShards, outcome);
    }

    public OpenGroup withOpenedShard(int shard) {
        return unopenedShards.get(shard) ? withFlippedShard(shard) : this;
    }

    public OpenGroup withUnopenedShard(int shard) {
        return unopenedShards.get(shard) ? this : withFlippedShard(shard);
    }

    private OpenGroup withFlippedShard(int shard) {
        // BitSet.clone() can modify its source, which a snapshot may be reading.
        BitSet updated = new BitSet();
        updated.or(unopenedShards);
        updated.flip(shard);
        return new OpenGroup(
                id, participantId, startMillis, deadlineMillis, details, legs, legStatuses, updated, outcome);
    }

    public OpenGroup withOutcome(Outcome decided) {
        return new OpenGroup(
                id, participantId, startMillis, deadlineMillis, details, legs, legStatuses, unopenedShards, decided);
    }

    public boolean isCommitted() {
        return Outcome.COMMIT.equals(outcome);
    }

    /** A leg without a report counts as approving. */
    public TransferState getLegState(int index) {
        return legStatuses.getState(index);
    }

    public boolean isLegTerminal(int index) {
        return getLegState(index).isTerminal();
    }

    /** Returns the first leg whose state satisfies {@code filter}, or {@link Response.GroupStatus#NO_LEG}. */
    public int findLegIndex(Predicate<TransferState> filter) {
        for (int index = 0; index < legs.size(); index++) {
            if (filter.test(getLegState(index))) {
                return index;
            }
        }
        return Response.GroupStatus.NO_LEG;
    }

    public boolean hasAllLegIds() {
        return !legStatuses.hasUnreportedLeg();
    }

    public Response.GroupStatus toStatus(TransferState state, Outcome shown) {
        return new Response.GroupStatus(
                id,
                participantId,
                state,
                shown.reason,
                shown.failedLegIndex,
                legStatuses.listStatuses().stream().map(LegStatus::id).toList());
    }

    void writeTo(ByteWriter writer) {
        id.writeTo(writer);
        writer.writeVarLong(participantId);
        writer.writeVarLong(startMillis);
        writer.writeVarLong(deadlineMillis);
        writer.writeBytes(details);
        writer.writeList(legs, GroupLeg::writeTo);
        writer.writeList(unopenedShards.stream().boxed().toList(), (shard, target) -> target.writeVarLong(shard));
        writer.writeNullable(outcome, Outcome::writeTo);
        writer.writeList(legStatuses.listStatuses(), LegStatus::writeTo);
    }

    static OpenGroup readFrom(ByteReader reader) {
        TransferId id = TransferId.readFrom(reader);
        int participantId = reader.readVarInt();
        long startMillis = reader.readVarLong();
        long deadlineMillis = reader.readVarLong();
        byte[] details = reader.readBytes();
        List<GroupLeg> legs = reader.readList(GroupLeg::readFrom);
        BitSet unopenedShards = new BitSet();
        reader.readList(ByteReader::readVarInt).forEach(unopenedShards::set);
        Outcome outcome = reader.readNullable(Outcome::readFrom);
        LegStatuses statuses = new LegStatuses(legs.size()).withStatuses(reader.readList(LegStatus::readFrom));
        return new OpenGroup(
                id, participantId, startMillis, deadlineMillis, details, legs, statuses, unopenedShards, outcome);
    }
}
