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
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.PSortedSet;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/** The coordinator's record of a group that has not ended. It is immutable, so a snapshot copies only a reference.
 *
 * @param details the encoded {@link SagaDetails} of the first leg
 * @param legStatuses by index, the latest report of each leg that has one
 * @param unopenedShards the shards that have not reported their branch yet, or since the reset of their channels
 */
public record OpenGroup(
        TransferId id,
        int participantId,
        long startMillis,
        long deadlineMillis,
        byte[] details,
        List<GroupLeg> legs,
        PSortedMap<Integer, LegStatus> legStatuses,
        PSortedSet<Integer> unopenedShards,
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
    public static PSortedSet<Integer> listShards(List<GroupLeg> legs, Sharding sharding) {
        PSortedSet<Integer> shards = TreePSet.empty();
        for (GroupLeg leg : legs) {
            shards = shards.plus(sharding.getShard(leg.payer())).plus(sharding.getShard(leg.payee()));
        }
        return shards;
    }

    /** A terminal status stays, even if a forced recovery has rolled its leg back. */
    public OpenGroup withStatuses(List<LegStatus> statuses) {
        PSortedMap<Integer, LegStatus> updated = legStatuses;
        for (LegStatus status : statuses) {
            if (!isLegTerminal(status.index()) || status.state().isTerminal()) {
                updated = updated.plus(status.index(), status);
            }
        }
        return new OpenGroup(
                id, participantId, startMillis, deadlineMillis, details, legs, updated, unopenedShards, outcome);
    }

    public OpenGroup withOpenedShard(int shard) {
        return new OpenGroup(
                id,
                participantId,
                startMillis,
                deadlineMillis,
                details,
                legs,
                legStatuses,
                unopenedShards.minus(shard),
                outcome);
    }

    public OpenGroup withUnopenedShard(int shard) {
        return new OpenGroup(
                id,
                participantId,
                startMillis,
                deadlineMillis,
                details,
                legs,
                legStatuses,
                unopenedShards.plus(shard),
                outcome);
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
        LegStatus status = legStatuses.get(index);
        return status == null ? TransferState.APPROVING : status.state();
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
        return legStatuses.size() == legs.size();
    }

    public Response.GroupStatus toStatus(TransferState state, Outcome shown) {
        return new Response.GroupStatus(
                id,
                participantId,
                state,
                shown.reason,
                shown.failedLegIndex,
                legStatuses.values().stream().map(LegStatus::id).toList());
    }

    void writeTo(ByteWriter writer) {
        id.writeTo(writer);
        writer.writeVarLong(participantId);
        writer.writeVarLong(startMillis);
        writer.writeVarLong(deadlineMillis);
        writer.writeBytes(details);
        writer.writeList(legs, GroupLeg::writeTo);
        writer.writeList(unopenedShards, (shard, target) -> target.writeVarLong(shard));
        writer.writeNullable(outcome, Outcome::writeTo);
        writer.writeList(legStatuses.values(), LegStatus::writeTo);
    }

    static OpenGroup readFrom(ByteReader reader) {
        return new OpenGroup(
                        TransferId.readFrom(reader),
                        reader.readVarInt(),
                        reader.readVarLong(),
                        reader.readVarLong(),
                        reader.readBytes(),
                        reader.readList(GroupLeg::readFrom),
                        TreePMap.empty(),
                        TreePSet.from(reader.readList(ByteReader::readVarInt)),
                        reader.readNullable(Outcome::readFrom))
                .withStatuses(reader.readList(LegStatus::readFrom));
    }
}
