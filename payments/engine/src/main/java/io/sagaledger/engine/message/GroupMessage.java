package io.sagaledger.engine.message;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.model.GroupLeg;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The two-phase commit of a transfer group. The coordinator is the shard in the group's id. Each shard with a payer or a payee has a
 * branch. Every message is idempotent, because it is sent again after a forced recovery.
 */
public sealed interface GroupMessage extends Message.ForGroup {
    int OPEN_BRANCH = 40;
    int BRANCH_REPORT = 41;
    int ABORT_REQUEST = 42;
    int DECISION = 43;
    int CLOSE_BRANCH = 44;
    int RECONCILIATION_QUERY = 45;
    int RECONCILIATION_REPLY = 46;
    int OPEN_COMMITTED_BRANCH = 47;

    TransferId groupId();

    /**
     * Opens a branch with the {@code legs} that have a payer or payee there.
     *
     * @param participantId the participant whose capacity the branch uses
     * @param details the encoded key, reference and attributes of the first leg
     * @param abortReason if not null, the legs are recorded as compensated with it, and hold nothing
     */
    record OpenBranch(
            TransferId groupId,
            int participantId,
            long deadlineMillis,
            byte[] details,
            @Nullable Reason abortReason,
            List<GroupLeg> legs)
            implements GroupMessage {}

    /** From level 4, repeats {@code request} for a committed group. A lost leg starts at its vote, and the {@link Decision} follows. */
    record OpenCommittedBranch(OpenBranch request) implements GroupMessage {
        @Override
        public TransferId groupId() {
            return request.groupId();
        }
    }

    /** Tells the coordinator that the branch is open, and the present status of some legs that it pays. */
    record BranchReport(TransferId groupId, List<LegStatus> legs) implements GroupMessage {}

    /** Asks the coordinator to abort the group because of a leg that cannot refuse by itself. */
    record AbortRequest(TransferId groupId, int legIndex, Reason reason) implements GroupMessage {}

    /** Commits the legs of a branch, or compensates them with {@code abortReason}. */
    record Decision(TransferId groupId, @Nullable Reason abortReason) implements GroupMessage {}

    /** Removes the branch, because every leg has ended or the coordinator does not know the group. */
    record CloseBranch(TransferId groupId) implements GroupMessage {}

    /** Asks a payer's shard to reply once it has reconciled with the payees' shards of its legs. {@code generation} is the coordinator's. */
    record ReconciliationQuery(TransferId groupId, long generation) implements GroupMessage {}

    /** Answers the query with {@code generation}. It follows the report of each leg whose credit has survived. */
    record ReconciliationReply(TransferId groupId, long generation) implements GroupMessage {}

    /** The state {@code HELD} is the leg's vote to commit. */
    record LegStatus(
            int index,
            TransferId id,
            TransferState state,
            @Nullable Reason reason,
            long fee,
            int payeeParticipantId) {
        /** The {@code payeeParticipantId} of an adopted leg. Only a leg that has not ended needs the real one. */
        private static final int ADOPTED = -2;

        /** Returns the status of a leg that a reconciliation has found past its commit. Only its own branch needs its fee. */
        public static LegStatus ofSurvivor(int index, TransferId id, TransferState state) {
            return new LegStatus(index, id, state, null, 0, Response.Transfer.UNKNOWN_PARTICIPANT);
        }

        /** Marks a completed leg as paid in lost entries, which can be those of an earlier attempt of its group. */
        public LegStatus toAdopted() {
            return new LegStatus(index, id, state, reason, fee, ADOPTED);
        }

        public boolean isAdopted() {
            return payeeParticipantId == ADOPTED;
        }

        public void writeTo(ByteWriter writer) {
            writer.writeVarLong(index);
            id.writeTo(writer);
            writer.writeCode(state);
            writer.writeNullableCode(reason);
            writer.writeVarLong(fee);
            writer.writeSignedVarLong(payeeParticipantId);
        }

        public static LegStatus readFrom(ByteReader reader) {
            return new LegStatus(
                    reader.readVarInt(),
                    TransferId.readFrom(reader),
                    reader.readCode(TransferState.CODES),
                    reader.readNullableCode(Reason.CODES),
                    reader.readVarLong(),
                    (int) reader.readSignedVarLong());
        }
    }

    /** Writes the type code, the group's id and the other components. */
    default void writeTo(ByteWriter writer) {
        switch (this) {
            case OpenBranch open -> {
                writeHeader(OPEN_BRANCH, writer);
                writer.writeVarLong(open.participantId);
                writer.writeVarLong(open.deadlineMillis);
                writer.writeBytes(open.details);
                writer.writeNullableCode(open.abortReason);
                writer.writeList(open.legs, GroupLeg::writeTo);
            }
            case OpenCommittedBranch(OpenBranch request) -> {
                writer.writeByte(OPEN_COMMITTED_BRANCH);
                request.writeTo(writer);
            }
            case BranchReport report -> {
                writeHeader(BRANCH_REPORT, writer);
                writer.writeList(report.legs, LegStatus::writeTo);
            }
            case AbortRequest request -> {
                writeHeader(ABORT_REQUEST, writer);
                writer.writeVarLong(request.legIndex);
                writer.writeCode(request.reason);
            }
            case Decision decision -> {
                writeHeader(DECISION, writer);
                writer.writeNullableCode(decision.abortReason);
            }
            case CloseBranch _ -> writeHeader(CLOSE_BRANCH, writer);
            case ReconciliationQuery query -> {
                writeHeader(RECONCILIATION_QUERY, writer);
                writer.writeVarLong(query.generation);
            }
            case ReconciliationReply reply -> {
                writeHeader(RECONCILIATION_REPLY, writer);
                writer.writeVarLong(reply.generation);
            }
        }
    }

    private void writeHeader(int typeCode, ByteWriter writer) {
        writer.writeByte(typeCode);
        groupId().writeTo(writer);
    }

    static GroupMessage readBody(int typeCode, ByteReader reader) {
        return switch (typeCode) {
            case OPEN_BRANCH ->
                new OpenBranch(
                        TransferId.readFrom(reader),
                        reader.readVarInt(),
                        reader.readVarLong(),
                        reader.readBytes(),
                        reader.readNullableCode(Reason.CODES),
                        reader.readList(GroupLeg::readFrom));
            case OPEN_COMMITTED_BRANCH -> {
                if (!(readBody(reader.readByte(), reader) instanceof OpenBranch request)) {
                    throw new MalformedDataException("message with tag=" + typeCode + " contains no OpenBranch");
                }
                yield new OpenCommittedBranch(request);
            }
            case BRANCH_REPORT -> new BranchReport(TransferId.readFrom(reader), reader.readList(LegStatus::readFrom));
            case ABORT_REQUEST ->
                new AbortRequest(TransferId.readFrom(reader), reader.readVarInt(), reader.readCode(Reason.CODES));
            case DECISION -> new Decision(TransferId.readFrom(reader), reader.readNullableCode(Reason.CODES));
            case CLOSE_BRANCH -> new CloseBranch(TransferId.readFrom(reader));
            case RECONCILIATION_QUERY -> new ReconciliationQuery(TransferId.readFrom(reader), reader.readVarLong());
            case RECONCILIATION_REPLY -> new ReconciliationReply(TransferId.readFrom(reader), reader.readVarLong());
            default -> throw new MalformedDataException("unknown message tag=" + typeCode);
        };
    }
}
