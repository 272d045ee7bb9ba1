package io.sagaledger.engine.group;

import com.carrotsearch.hppc.IntObjectHashMap;
import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongHashSet;
import com.carrotsearch.hppc.LongObjectHashMap;
import io.sagaledger.codec.ChunkReader;
import io.sagaledger.codec.SnapshotPart;
import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.engine.table.UsageCounter;
import io.sagaledger.model.GroupLeg;
import io.sagaledger.model.TransferId;
import io.sagaledger.replica.machine.Sharding;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The open groups that one shard coordinates, and its branches of any shard's groups. */
public final class GroupTable {
    /** The heap of one leg in a group or in a branch, with its index entries. It is part of the feature level, because it decides refusals. */
    private static final int LEG_BYTES = 512;

    /** Rounds up the row of the saga of a leg. */
    private static final int SAGA_BYTES = 256;

    /** Only an outage keeps a group open for this long. */
    private static final long MIN_LONG_DURATION_MILLIS = 60_000;

    private final MachineContext context;
    private final LongObjectHashMap<OpenGroup> groupsBySequence = new LongObjectHashMap<>();

    /** The order of the open groups. It changes only when one starts or ends. */
    private final NavigableMap<Long, Long> startMillisBySequence = new TreeMap<>();

    private final LongObjectHashMap<TransferId> groupIdsByKeyHash = new LongObjectHashMap<>();
    private final LongHashSet committedSequences = new LongHashSet();
    private final BranchMap branchesByNumber = new BranchMap();
    private final AccountGroupIndex branchIndex = new AccountGroupIndex();

    /** The longest duration among the long groups whose keys may be unexpired, and the last end among them. */
    private long longestDurationMillis;

    private long longGroupEndMillis;
    private final UsageCounter usedBytes = new UsageCounter();
    private final UsageCounter coordinatedLegCounts = new UsageCounter();

    /** By shard, what the groups that this shard coordinates use there. */
    private final IntObjectHashMap<UsageCounter> demandByShard = new IntObjectHashMap<>();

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

    public @Nullable OpenGroup findGroup(TransferId id) {
        OpenGroup group = groupsBySequence.get(id.sequence());
        return group != null && group.id().equals(id) ? group : null;
    }

    /** Returns the id of the open group with {@code keyHash}, or null. It may omit a group that started at or after {@code cutoffMillis}. */
    public @Nullable TransferId findOldGroupId(long keyHash, long cutoffMillis) {
        return getOldestStartMillis() >= cutoffMillis ? null : groupIdsByKeyHash.get(keyHash);
    }

    private long getOldestStartMillis() {
        return startMillisBySequence.isEmpty()
                ? Long.MAX_VALUE
                : startMillisBySequence.firstEntry().getValue();
    }

    /** Returns the open groups, oldest first. */
    public List<OpenGroup> listGroups() {
        return startMillisBySequence.keySet().stream()
                .map(groupsBySequence::get)
                .toList();
    }

    public List<OpenGroup> listCommittedGroups() {
        return Arrays.stream(committedSequences.toArray())
                .sorted()
                .mapToObj(groupsBySequence::get)
                .toList();
    }

    public void putGroup(OpenGroup group) {
        if (group.isCommitted()) {
            committedSequences.add(group.id().sequence());
        }
        if (groupsBySequence.put(group.id().sequence(), group) == null) {
            startMillisBySequence.put(group.id().sequence(), group.startMillis());
            groupIdsByKeyHash.put(group.id().keyHash(), group.id());
            countGroup(group, 1);
        }
    }

    public void removeGroup(OpenGroup group) {
        groupsBySequence.remove(group.id().sequence());
        startMillisBySequence.remove(group.id().sequence());
        if (group.id().equals(groupIdsByKeyHash.get(group.id().keyHash()))) {
            groupIdsByKeyHash.remove(group.id().keyHash());
        }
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
        long openMillis = getOldestStartMillis();
        return longestDurationMillis > 0 && longGroupEndMillis >= keyCutoffMillis
                ? Math.min(openMillis, keyCutoffMillis - longestDurationMillis)
                : openMillis;
    }

    /** Counts the record of {@code group} on this shard, and its branches and sagas on theirs. */
    private void countGroup(OpenGroup group, int sign) {
        int participantId = group.participantId();
        int detailBytes = group.details().length;
        long recordBytes = (long) LEG_BYTES * group.legs().size() + detailBytes;
        usedBytes.add(participantId, sign * recordBytes);
        addDemand(context.getShard(), participantId, sign * recordBytes);
        Sharding sharding = context.getSharding();
        for (GroupLeg leg : group.legs()) {
            coordinatedLegCounts.add(leg.payerParticipantId(), sign);
            addDemand(
                    sharding.getShard(leg.payer()),
                    participantId,
                    sign * ((long) LEG_BYTES + SAGA_BYTES + detailBytes));
            addDemand(sharding.getShard(leg.payee()), participantId, sign * (long) LEG_BYTES);
        }
    }

    private void addDemand(int shard, int participantId, long bytes) {
        UsageCounter demand = demandByShard.get(shard);
        if (demand == null) {
            demand = new UsageCounter();
            demandByShard.put(shard, demand);
        }
        demand.add(participantId, bytes);
    }

    public @Nullable Branch findBranch(TransferId groupId) {
        return findBranch(getGroupNumber(groupId));
    }

    public @Nullable Branch findBranch(long groupNumber) {
        return branchesByNumber.get(groupNumber);
    }

    /** Returns the branches in the order of their group numbers. */
    public List<Branch> listBranches() {
        return branchesByNumber.listBranches();
    }

    /** Returns, in constant time, a lookup of the present branches by group id that later changes do not affect. */
    public Function<TransferId, @Nullable Branch> captureBranches() {
        BranchMap captured = branchesByNumber.copy();
        return groupId -> captured.get(getGroupNumber(groupId));
    }

    /** Returns the branches without a known commit in which this shard's {@code account} pays or is paid. */
    public List<Branch> listUndecidedBranchesOf(long account) {
        return getBranches(branchIndex.listGroupNumbers(false, account));
    }

    public boolean hasUndecidedBranch(long[] accounts) {
        return branchIndex.hasUndecidedGroup(accounts);
    }

    public List<Branch> listCommittedBranchesOf(long[] accounts) {
        return getBranches(branchIndex.listGroupNumbers(true, accounts));
    }

    public List<Branch> listCommittedBranches() {
        return getBranches(branchIndex.listCommittedGroupNumbers());
    }

    private List<Branch> getBranches(long[] groupNumbers) {
        return Arrays.stream(groupNumbers)
                .mapToObj(groupNumber -> Objects.requireNonNull(branchesByNumber.get(groupNumber)))
                .toList();
    }

    public void putBranch(Branch branch) {
        long groupNumber = getGroupNumber(branch.getGroupId());
        Branch previous = branchesByNumber.put(groupNumber, branch);
        if (previous == null) {
            usedBytes.add(branch.participantId(), getBytes(branch));
            branchIndex.addGroup(groupNumber, listOwnAccounts(branch));
        }
        if (branch.committed() && (previous == null || !previous.committed())) {
            branchIndex.commitGroup(groupNumber);
        }
    }

    public void removeBranch(Branch branch) {
        long groupNumber = getGroupNumber(branch.getGroupId());
        branchesByNumber.remove(groupNumber);
        usedBytes.add(branch.participantId(), -getBytes(branch));
        branchIndex.removeGroup(groupNumber);
    }

    private static long getBytes(Branch branch) {
        return (long) LEG_BYTES * branch.sides().size();
    }

    private LongArrayList listOwnAccounts(Branch branch) {
        LongArrayList accounts = new LongArrayList();
        for (Branch.Side side : branch.sides()) {
            addIfOwn(side.leg().payer(), accounts);
            addIfOwn(side.leg().payee(), accounts);
        }
        return accounts;
    }

    private void addIfOwn(long account, LongArrayList accounts) {
        if (context.getSharding().getShard(account) == context.getShard()) {
            accounts.add(account);
        }
    }

    public SnapshotPart takeSnapshot() {
        List<OpenGroup> groups = listGroups();
        BranchMap capturedBranches = branchesByNumber.copy();
        boolean stored = context.getRules().hasTransferGroups();
        boolean storesDuration = context.getRules().retainsFirstLegs();
        long durationMillis = longestDurationMillis;
        long endMillis = longGroupEndMillis;
        return chunks -> {
            if (stored) {
                chunks.beginItem().writeVarLong(groups.size());
                groups.forEach(group -> group.writeTo(chunks.beginItem()));
                List<Branch> branches = capturedBranches.listBranches();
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
