package io.sagaledger.engine.group;

import com.carrotsearch.hppc.LongArrayList;
import io.sagaledger.engine.message.GroupMessage;
import io.sagaledger.model.TransferId;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads the groups and branches of a batch of messages before they are applied. Each loop follows one level of references for the
 * whole batch, so that the CPU overlaps its cache misses.
 */
public final class GroupPrefetcher {
    private final GroupTable table;
    private final List<TransferId> reportedGroupIds = new ArrayList<>();
    private final LongArrayList branchNumbers = new LongArrayList();
    private final List<OpenGroup> groups = new ArrayList<>();
    private final List<Branch> branches = new ArrayList<>();

    public GroupPrefetcher(GroupTable table) {
        this.table = table;
    }

    public void collectMessage(GroupMessage message) {
        if (message instanceof GroupMessage.BranchReport) {
            reportedGroupIds.add(message.groupId());
        } else {
            branchNumbers.add(table.getGroupNumber(message.groupId()));
        }
    }

    public void collectCredit(long groupNumber) {
        branchNumbers.add(groupNumber);
    }

    /** Reads and clears what has been collected, and returns a value that depends on the reads. */
    public long readCollected() {
        long sum = 0;
        for (int index = 0; index < branchNumbers.size(); index++) {
            Branch branch = table.findBranch(branchNumbers.get(index));
            if (branch != null) {
                branches.add(branch);
            }
        }
        for (TransferId id : reportedGroupIds) {
            OpenGroup group = table.findGroup(id);
            if (group != null) {
                groups.add(group);
            }
        }
        for (Branch branch : branches) {
            sum += branch.getGroupId().sequence() + branch.sides().size();
        }
        for (Branch branch : branches) {
            sum += branch.sides().isEmpty() ? 0 : branch.sides().getFirst().leg().index();
        }
        for (OpenGroup group : groups) {
            sum += group.getLegState(0).getCode() + group.unopenedShards().length() + group.legs().getFirst().index();
        }
        branchNumbers.clear();
        reportedGroupIds.clear();
        branches.clear();
        groups.clear();
        return sum;
    }
}
