package io.sagaledger.engine.group;

import io.sagaledger.codec.ChunkReader;
import io.sagaledger.codec.SnapshotPart;
import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.engine.table.UsageCounter;
import io.sagaledger.model.GroupLeg;
import io.sagaledger.model.TransferId;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/** The open groups that one shard coordinates, and its branches of any shard's groups. */
public final class GroupTable {
    /** The heap of one leg in a group or in a branch, with its index entries. It is part of the feature level, because it decides refusals. */
    private static final int LEG_BYTES = 512;

    /** Rounds up the row of the saga of a leg. */
    private static final int SAGA_BYTES = 256;

    /** Only an outage keeps a group open for this long. */
    private static final long MIN_LONG_DURATION_MILLIS = 60_000;

    private final MachineContext context;
    private final NavigableMap<Long, OpenGroup> groupsBySequence = new TreeMap<>();
    private final Map<Long, TransferId> groupIdsByKeyHash = new HashMap<>();
    private PSortedMap<Long, Branch> branchesByNumber = TreePMap.empty();
    private final AccountGroupIndex undecidedBranches = new AccountGroupIndex();
    /** The longest duration among the long groups whose keys may be unexpired, and the last end among them. */
    private long longestDurationMillis;

    private long longGroupEndMillis;
    private final AccountGroupIndex committedBranches = new AccountGroupIndex();
    private final Set<Long> committedSequences = new TreeSet<>();
    private final Set<Long> committedGroupNumbers = new TreeSet<>();
    private final UsageCounter usedBytes = new UsageCounter();
    private final UsageCounter coordinatedLegCounts = new UsageCounter();

    /** By shard, what the groups that this shard coordinates use there. */
    private final Map<Integer, UsageCounter> demandByShard = new TreeMap<>();

    public GroupTable(MachineContext context) {
        this.context = context;
    }

    /** Returns a positive number that identifies a group in the whole cluster. */
    public long getGroupNumber(TransferId groupId) {
        return groupId.sequence() * context.getSharding().shardCount() + groupId.shard();
    }

    int getCoordinatorShard(long groupNumber) {
        return (int) (groupNumber % context.getSharding().shardCount());
    }

    public UsageCounter getUsedBytes() {
        return usedBytes;
    }

    /** Counts the legs of the open groups that this shard coordinates, by the participant of each leg's payer. */
    public UsageCounter getCoordinatedLegCounts() {
        return coordinatedLegCounts;
    }

    /** Returns the bytes that the open groups of {@code participantId}, which this shard coordinates, use on {@code shard}. */
    public long getDemandBytes(int participantId, int shard) {
        UsageCounter demand = demandByShard.get(shard);
        return demand == null ? 0 : demand.get(participantId);
    }

    /** Returns, by shard, the bytes of a group's record, branches and sagas. */
    private Map<Integer, Long> estimateDemandBytes(List<GroupLeg> legs, int detailBytes) {
        Map<Integer, Long> bytesByShard =
                new TreeMap<>(Map.of(context.getShard(), (long) LEG_BYTES * legs.size() + detailBytes));
        for (GroupLeg leg : legs) {
            bytesByShard.merge(
                    context.getSharding().getShard(leg.payer()),
                    (long) LEG_BYTES + SAGA_BYTES + detailBytes,
                    Long::sum);
            bytesByShard.merge(context.getSharding().getShard(leg.payee()), (long) LEG_BYTES, Long::sum);
        }
        return bytesByShard;
    }

    public @Nullable OpenGroup findGroup(TransferId id) {
        OpenGroup group = groupsBySequence.get(id.sequence());
        return group != null && group.id().equals(id) ? group : null;
    }

    /** Returns the id of the open group with {@code keyHash}, or null. It may omit a group that started at or after {@code cutoffMillis}. */
    public @Nullable TransferId findOldGroupId(long keyHash, long cutoffMillis) {
        return groupsBySequence.isEmpty()
                        || groupsBySequence.firstEntry().getValue().startMillis() >= cutoffMillis
                ? null
                : groupIdsByKeyHash.get(keyHash);
    }

    /** Returns the open groups, oldest first. */
    public List<OpenGroup> listGroups() {
        return List.copyOf(groupsBySequence.values());
    }

    public List<OpenGroup> listCommittedGroups() {
        return committedSequences.stream().map(groupsBySequence::get).toList();
    }

    public void putGroup(OpenGroup group) {
        if (group.isCommitted()) {
            committedSequences.add(group.id().sequence());
        }
        if (groupsBySequence.put(group.id().sequence(), group) == null) {
            groupIdsByKeyHash.put(group.id().keyHash(), group.id());
            countGroup(group, 1);
        }
    }

    public void removeGroup(OpenGroup group) {
        groupsBySequence.remove(group.id().sequence());
        groupIdsByKeyHash.remove(group.id().keyHash(), group.id());
        committedSequences.remove(group.id().sequence());
        countGroup(group, -1);
    }

    /** Records that {@code group} ends now, for {@link #findFirstKeyedMillis}. */
    public void recordDuration(OpenGroup group, long keyCutoffMillis) {
        long durationMillis = context.getTimeMillis() - group.startMillis();
        if (context.getRules().retainsFirstLegs() && durationMillis >= MIN_LONG_DURATION_MILLIS) {
            longestDurationMillis =
                    Math.max(durationMillis, longGroupEndMillis >= keyCutoffMillis ? longestDurationMillis : 0);
            longGroupEndMillis = context.getTimeMillis();
        }
    }

    /** Returns a time that is not after the start of any open group, or of a long one with an unexpired key. Only its first leg has that key. */
    public long findFirstKeyedMillis(long keyCutoffMillis) {
        long openMillis = groupsBySequence.isEmpty()
                ? Long.MAX_VALUE
                : groupsBySequence.firstEntry().getValue().startMillis();
        return longestDurationMillis > 0 && longGroupEndMillis >= keyCutoffMillis
                ? Math.min(openMillis, keyCutoffMillis - longestDurationMillis)
                : openMillis;
    }

    private void countGroup(OpenGroup group, int sign) {
        group.legs().forEach(leg -> coordinatedLegCounts.add(leg.payerParticipantId(), sign));
        usedBytes.add(
                group.participantId(), sign * ((long) LEG_BYTES * group.legs().size() + group.details().length));
        estimateDemandBytes(group.legs(), group.details().length)
                .forEach((shard, bytes) -> demandByShard
                        .computeIfAbsent(shard, _ -> new UsageCounter())
                        .add(group.participantId(), sign * bytes));
    }

    public @Nullable Branch findBranch(TransferId groupId) {
        return findBranch(getGroupNumber(groupId));
    }

    @Nullable
    Branch findBranch(long groupNumber) {
        return branchesByNumber.get(groupNumber);
    }

    public List<Branch> listBranches() {
        return List.copyOf(branchesByNumber.values());
    }

    /** Returns the present branches by {@link #getGroupNumber}, as an immutable map. */
    public Map<Long, Branch> getBranchesByNumber() {
        return branchesByNumber;
    }

    /** Returns the branches without a known commit in which this shard's {@code account} pays or is paid. */
    public List<Branch> listUndecidedBranchesOf(long account) {
        return undecidedBranches.listGroupNumbers(account).stream()
                .map(branchesByNumber::get)
                .toList();
    }

    public boolean hasUndecidedBranch(long[] accounts) {
        return undecidedBranches.containsAnyAccount(accounts);
    }

    public List<Branch> listCommittedBranchesOf(long[] accounts) {
        return committedBranches.listGroupNumbers(accounts).stream()
                .map(branchesByNumber::get)
                .toList();
    }

    public List<Branch> listCommittedBranches() {
        return committedGroupNumbers.stream().map(branchesByNumber::get).toList();
    }

    public void putBranch(Branch branch) {
        Long groupNumber = getGroupNumber(branch.getGroupId());
        if (!branchesByNumber.containsKey(groupNumber)) {
            usedBytes.add(branch.participantId(), getBytes(branch));
            undecidedBranches.addGroup(groupNumber, streamOwnAccounts(branch));
        }
        if (branch.committed() && committedGroupNumbers.add(groupNumber)) {
            undecidedBranches.removeGroup(groupNumber, streamOwnAccounts(branch));
            committedBranches.addGroup(groupNumber, streamOwnAccounts(branch));
        }
        branchesByNumber = branchesByNumber.plus(groupNumber, branch);
    }

    public void removeBranch(Branch branch) {
        long groupNumber = getGroupNumber(branch.getGroupId());
        branchesByNumber = branchesByNumber.minus(groupNumber);
        usedBytes.add(branch.participantId(), -getBytes(branch));
        AccountGroupIndex index = committedGroupNumbers.remove(groupNumber) ? committedBranches : undecidedBranches;
        index.removeGroup(groupNumber, streamOwnAccounts(branch));
    }

    private static long getBytes(Branch branch) {
        return (long) LEG_BYTES * branch.sides().size();
    }

    private LongStream streamOwnAccounts(Branch branch) {
        return branch.sides().values().stream()
                .flatMapToLong(
                        side -> LongStream.of(side.leg().payer(), side.leg().payee()))
                .filter(account -> context.getSharding().getShard(account) == context.getShard());
    }

    public SnapshotPart takeSnapshot() {
        List<OpenGroup> groups = listGroups();
        Collection<Branch> branches = branchesByNumber.values();
        boolean stored = context.getRules().hasTransferGroups();
        boolean storesDuration = context.getRules().retainsFirstLegs();
        long durationMillis = longestDurationMillis;
        long endMillis = longGroupEndMillis;
        return chunks -> {
            if (stored) {
                chunks.beginItem().writeVarLong(groups.size());
                groups.forEach(group -> group.writeTo(chunks.beginItem()));
                chunks.beginItem().writeVarLong(branches.size());
                branches.forEach(branch -> branch.writeTo(chunks.beginItem()));
            }
            if (storesDuration) {
                chunks.beginItem().writeVarLong(durationMillis);
                chunks.beginItem().writeVarLong(endMillis);
            }
        };
    }

    public void restore(ChunkReader chunks) {
        if (!context.getRules().hasTransferGroups()) {
            return;
        }
        for (int remainingCount = chunks.beginItem().readVarInt(); remainingCount > 0; remainingCount--) {
            putGroup(OpenGroup.readFrom(chunks.beginItem()));
        }
        for (int remainingCount = chunks.beginItem().readVarInt(); remainingCount > 0; remainingCount--) {
            putBranch(Branch.readFrom(chunks.beginItem()));
        }
        if (context.getRules().retainsFirstLegs()) {
            longestDurationMillis = chunks.beginItem().readVarLong();
            longGroupEndMillis = chunks.beginItem().readVarLong();
        }
    }
}
