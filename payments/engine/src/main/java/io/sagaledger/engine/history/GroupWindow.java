package io.sagaledger.engine.history;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.message.Stamp;
import io.sagaledger.model.GroupMembership;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import io.sagaledger.replica.machine.HistoryReader;
import io.sagaledger.replica.machine.HistoryRecord;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * What the history of a shard records, in a window of time, of the groups that it shares with a peer. The window ends early if it would
 * have too many records. Used by one task, off the apply thread.
 */
public final class GroupWindow {
    private static final int MAX_RECORD_COUNT = 5_000;

    /** A leg that has passed its group's commit. */
    public record CommittedLeg(GroupMembership group, TransferId id, TransferState state) {
        public void writeTo(ByteWriter writer) {
            group.writeTo(writer);
            id.writeTo(writer);
            writer.writeCode(state);
        }

        public static CommittedLeg readFrom(ByteReader reader) {
            return new CommittedLeg(
                    GroupMembership.readFrom(reader),
                    TransferId.readFrom(reader),
                    reader.readCode(TransferState.CODES));
        }
    }

    private final int shard;
    private final int peerShard;
    private final long startMillis;
    private final List<CommittedLeg> completedLegs = new ArrayList<>();
    private final Set<TransferId> adoptedLegIds = new HashSet<>();
    private final List<TransferId> committedGroupIds = new ArrayList<>();
    private long endMillis;

    public GroupWindow(HistoryReader history, int shard, int peerShard, long startMillis, long maxEndMillis) {
        this.shard = shard;
        this.peerShard = peerShard;
        this.startMillis = startMillis;
        endMillis = maxEndMillis;
        history.visitRecords(TimeSearch.findOffsetBefore(history, startMillis), (_, stored) -> visitRecord(stored));
    }

    /** Returns this shard's completed legs of the peer's groups. */
    public List<CommittedLeg> getCompletedLegs() {
        return completedLegs;
    }

    /** Returns the completed legs that never passed a commit, because they took over the credit of a lost leg. */
    public Set<TransferId> getAdoptedLegIds() {
        return adoptedLegIds;
    }

    /** Returns this shard's committed and ended groups that have a leg on the peer. */
    public List<TransferId> getCommittedGroupIds() {
        return committedGroupIds;
    }

    /** Returns the time before which the window is complete. */
    public long getEndMillis() {
        return endMillis;
    }

    private boolean visitRecord(HistoryRecord stored) {
        GroupRecord group = GroupRecord.readIfGroup(stored);
        if (group != null) {
            if (group.committed()
                    && group.status().legIds().stream().anyMatch(id -> id.shard() == peerShard)
                    && admitRecord(group.timeMillis())) {
                committedGroupIds.add(group.status().id());
            }
            return group.timeMillis() < endMillis;
        }
        TransferRecord transfer =
                TransferRecords.isTransfer(stored) ? TransferRecords.readTransfer(shard, stored) : null;
        Stamp settled = transfer == null ? null : transfer.findStep(Step.Name.SETTLE);
        if (transfer == null || settled == null) {
            return true;
        }
        GroupMembership membership = transfer.getDetails().attributes().group();
        if (membership != null && membership.groupId().shard() == peerShard && admitRecord(settled.timeMillis())) {
            completedLegs.add(new CommittedLeg(membership, transfer.getId(), TransferState.COMPLETED));
            if (transfer.findStep(Step.Name.COMMIT) == null) {
                adoptedLegIds.add(transfer.getId());
            }
        }
        return settled.timeMillis() < endMillis;
    }

    /** Returns whether a record of {@code timeMillis} is in the window, and ends a full window after that time. */
    private boolean admitRecord(long timeMillis) {
        if (completedLegs.size() + committedGroupIds.size() >= MAX_RECORD_COUNT) {
            endMillis = Math.min(endMillis, timeMillis + 1);
        }
        return timeMillis >= startMillis && timeMillis < endMillis;
    }
}
