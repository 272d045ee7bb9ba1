package io.sagaledger.engine.group;

import com.carrotsearch.hppc.LongArrayList;
import io.sagaledger.engine.message.GroupMessage;
import io.sagaledger.model.GroupLeg;
import io.sagaledger.model.TransferId;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads the groups and branches of a batch of messages before they are applied. Each loop follows one or two references for the whole
 * batch, so that the CPU overlaps their cache misses. An instance serves one batch.
 */
public final class GroupPrefetcher {
    /** Many messages of a batch share a branch with more sides, so apply finds it in the cache. */
    private static final int MAX_SIDE_COUNT = 8;

    private final GroupTable table;
    private final LongArrayList groupNumbers = new LongArrayList();
    private final LongArrayList openedAccounts = new LongArrayList();
    private final LongArrayList coordinatedSequences = new LongArrayList();

    public GroupPrefetcher(GroupTable table) {
        this.table = table;
    }

    public void collectMessage(GroupMessage message) {
        collectGroup(message.groupId());
        if (message instanceof GroupMessage.OpenBranch request) {
            for (GroupLeg leg : request.legs()) {
                openedAccounts.add(leg.payee());
            }
        }
    }

    public void collectGroup(TransferId groupId) {
        collectBranch(table.getGroupNumber(groupId));
        if (table.isCoordinator(groupId)) {
            coordinatedSequences.add(groupId.sequence());
        }
    }

    public void collectBranch(long groupNumber) {
        groupNumbers.add(groupNumber);
    }

    /** Returns a value that depends on the reads. */
    public long readCollected() {
        return readBranches() + readGroups() + table.getBranchIndex().prefetchNodes(groupNumbers, openedAccounts);
    }

    private long readBranches() {
        Branch[] branches = new Branch[groupNumbers.size()];
        for (int index = 0; index < branches.length; index++) {
            branches[index] = table.findBranch(groupNumbers.get(index));
        }
        long sum = 0;
        for (Branch branch : branches) {
            sum += branch == null ? 0 : branch.getGroupId().sequence() + branch.sides().size();
        }
        List<Branch.Side> sides = new ArrayList<>(2 * branches.length);
        for (Branch branch : branches) {
            if (branch != null && branch.sides().size() <= MAX_SIDE_COUNT) {
                for (Branch.Side side : branch.sides()) {
                    sides.add(side);
                }
            }
        }
        for (Branch.Side side : sides) {
            sum += side.leg().index() + (side.status() == null ? 0 : side.status().id().sequence());
        }
        return sum;
    }

    private long readGroups() {
        OpenGroup[] groups = new OpenGroup[coordinatedSequences.size()];
        for (int index = 0; index < groups.length; index++) {
            groups[index] = table.findGroup(coordinatedSequences.get(index));
        }
        long sum = 0;
        for (OpenGroup group : groups) {
            sum += group == null ? 0 : group.id().keyHash() + group.legs().size() + group.details().length;
        }
        for (OpenGroup group : groups) {
            sum += group == null
                    ? 0
                    : group.getLegState(0).getCode() + group.unopenedShards().length() + group.legs().getFirst().index();
        }
        return sum;
    }
}
