package io.sagaledger.engine.capacity;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.cap.NetDebitCaps;
import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.engine.group.GroupTable;
import io.sagaledger.engine.saga.SagaTable;
import io.sagaledger.engine.saga.SagaUsage;
import io.sagaledger.engine.table.AliasTable;
import io.sagaledger.engine.table.OutcomeNotices;
import io.sagaledger.engine.table.RefundCounters;
import io.sagaledger.engine.table.UsageCounter;
import io.sagaledger.ledger.Account;
import io.sagaledger.ledger.Ledger;
import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.account.CreateAccount;
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.account.Withdraw;
import io.sagaledger.model.operation.alias.CreateAlias;
import io.sagaledger.model.operation.cluster.FencedWrite;
import io.sagaledger.model.operation.group.CreateTransferGroup;
import io.sagaledger.model.operation.transaction.ClaimTransaction;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.ShardCapacity;
import io.sagaledger.settings.ReplicatedSettings;
import java.time.Duration;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the writes that would grow a shard beyond its {@link ShardCapacity}. A participant may have no more of a resource than remains
 * free, so there is always room for one that has less. The operator may use all of it.
 *
 * <p>Every input is replicated, so all replicas refuse the same writes. A retry never gets here, and neither does a decision.
 */
public final class CapacityGuard {
    // Measured heap sizes. They are part of the feature level, because they decide which writes are refused.
    private static final int SAGA_ROW_BYTES = 238;
    private static final int ACCOUNT_BYTES = 72;
    private static final int PROFILE_BYTES = 200;
    private static final int CREATION_TERMS_BYTES = 24;
    private static final int CURRENCY_BYTES = 320;
    private static final int POSITION_BYTES = 116;
    private static final int REFUND_COUNTER_BYTES = 120;

    /** The records, entries and index entry of a transfer without its texts. */
    private static final int HISTORY_BYTES = 160;

    /** The row and index entry of a claim. */
    private static final int CLAIM_BYTES = 36;

    /** The recent history that the keys of a participant's restrictions may add beyond its share: over 5,000 with a UUID as the key. */
    private static final long RESTRICTION_RESERVE_BYTES = 1 << 20;

    /** Bounds the branches of one participant that a multi-account read copies on the apply thread. */
    private static final long MAX_GROUP_BYTES = 32 << 20;

    /** The groups of this shard and those of all others then take two fifths, which is within a participant's half. */
    private static final int GROUP_HEAP_DIVISOR = 5;

    /** The hours in two days. The daily history of an even load then never exceeds its recent history. */
    private static final int DAILY_HISTORY_DIVISOR = 48;

    /** The heap is nearly full when less than this fraction is free, which takes more than one flood. */
    private static final int LOW_HEAP_DIVISOR = 5;

    /** A participant's recent accounts may take this fraction of what remains free of a nearly full heap. */
    private static final int RECENT_ACCOUNTS_DIVISOR = 8;

    /** This fraction of the heap that is reserved for sagas, or a fortieth of the state limit, is the size of a {@link HeapReserve}. */
    private static final int LIGHT_RESERVE_DIVISOR = 8;

    /** A payer's participant has few notices at a credit endpoint while they take at most this fraction of the free heap. */
    private static final int LIGHT_PAYER_DIVISOR = 16;

    private final MachineContext context;
    private final Ledger ledger;
    private final SagaTable sagas;
    private final SagaUsage sagaUsage;
    private final GroupTable groups;
    private final RefundCounters refunds;
    private final OutcomeNotices notices;
    private final NetDebitCaps caps;
    private final AliasTable aliases;
    private final HeapReserve accountReserve;
    private final HeapReserve sagaReserve;
    private final RecentHistory recentHistory = new RecentHistory(Duration.ofHours(1));
    private final RecentHistory recentRestrictions = new RecentHistory(Duration.ofHours(1));
    private final RecentHistory dailyHistory = new RecentHistory(Duration.ofDays(1));
    private final RecentHistory recentAccounts = new RecentHistory(Duration.ofHours(1));
    private ShardCapacity capacity = ShardCapacity.UNLIMITED;

    public CapacityGuard(
            MachineContext context,
            ReplicatedSettings settings,
            Ledger ledger,
            SagaTable sagas,
            GroupTable groups,
            RefundCounters refunds,
            OutcomeNotices notices,
            NetDebitCaps caps,
            AliasTable aliases) {
        this.caps = caps;
        this.context = context;
        this.ledger = ledger;
        this.sagas = sagas;
        sagaUsage = sagas.getUsage();
        this.groups = groups;
        this.refunds = refunds;
        this.notices = notices;
        this.aliases = aliases;
        accountReserve = new HeapReserve(settings, this::getAccountBytes);
        sagaReserve = new HeapReserve(settings, this::getSagaBytes);
    }

    public void setCapacity(ShardCapacity newCapacity) {
        capacity = newCapacity;
        context.getStateHash().add(capacity.heapBytes(), capacity.diskBytes());
    }

    /** Returns the heap that the tables have allocated, including what ended sagas have left behind. */
    public long estimateTableBytes() {
        return getPermanentBytes() + getAllocatedSagaBytes();
    }

    /**
     * Predicts the check that applying {@code write} will make after {@code unappliedCount} further sagas of its caller. It reads no
     * account of a payment, because a participant may pay only from its own, and the operator's share is not limited.
     */
    public Response.@Nullable Problem checkWrite(Principal principal, Request write, int unappliedCount) {
        int participantId = principal.participantId();
        return switch (write) {
            case Request.Payment _, CreateTransferGroup _ -> {
                Response.Problem problem = checkSaga(principal, participantId, unappliedCount);
                yield problem != null ? problem : checkHistory(principal, participantId, unappliedCount);
            }
            case ClaimTransaction claim
            when !claim.hasStartedTransfer() -> checkHistory(principal, participantId, unappliedCount);
            case Deposit _, Withdraw _ -> checkHistory(principal, participantId, unappliedCount);
            case CreateAccount creation -> {
                // An account adds to every checkpoint.
                Response.Problem problem = capacity.diskBytes() == 0
                        ? createDiskProblem("accounts")
                        : checkNewAccount(principal, participantId);
                yield problem != null && ledger.findAccount(creation.account()) == null ? problem : null;
            }
            case FencedWrite fenced
            when fenced.write() instanceof CreateAlias && capacity.diskBytes() == 0 -> createDiskProblem("aliases");
            case FencedWrite fenced
            when fenced.key() != null && !principal.isOperator() && !isRestriction(fenced.write()) ->
                checkHistory(principal, participantId, unappliedCount);
            default -> null;
        };
    }

    /** Returns whether a participant's {@code write} neither reopens its account nor loosens a limit. */
    public boolean isRestriction(Request write) {
        if (!(write instanceof UpdateAccount update)) {
            return false;
        }
        Account account = ledger.findAccount(update.account());
        return account != null
                && update.status() != AccountStatus.OPEN
                && (update.limits() == null
                        || update.limits()
                                .isWithin(account.getParticipantControls().limits()));
    }

    /** Checks a new saga of a payer of {@code participantId}. */
    public Response.@Nullable Problem checkSaga(Principal principal, int participantId) {
        return checkSaga(principal, participantId, 0);
    }

    private Response.@Nullable Problem checkSaga(Principal principal, int participantId, long unappliedCount) {
        UsageCounter counts = sagaUsage.getSagaCounts();
        if (!hasShare(
                principal,
                counts.get(participantId) + unappliedCount,
                capacity.maxInFlightCount() - counts.getTotal() - unappliedCount)) {
            return createProblem("max_in_flight_sagas_per_shard=" + capacity.maxInFlightCount(), "open sagas");
        }
        return hasSagaMemory(principal, participantId, unappliedCount * SAGA_ROW_BYTES)
                ? null
                : createMemoryProblem("open sagas");
    }

    /**
     * Checks a new group that this shard would coordinate. Another shard can only fail a group for which it has no capacity, so each
     * coordinator keeps to its part of what the participant may use there. It assumes that the shards have equal capacities.
     */
    public Response.@Nullable Problem checkGroup(int participantId, BitSet shards) {
        long budgetBytes = Math.min(MAX_GROUP_BYTES, getSagaHeapBytes() / GROUP_HEAP_DIVISOR);
        for (int shard = shards.nextSetBit(0); shard >= 0; shard = shards.nextSetBit(shard + 1)) {
            long maxBytes = shard == context.getShard()
                    ? budgetBytes
                    : budgetBytes / context.getSharding().shardCount();
            if (groups.getDemandBytes(participantId, shard) > maxBytes) {
                // Groups end within seconds, so a batch that can wait repeats the line.
                return new Response.Problem(
                        ErrorCode.OVERLOADED,
                        "This participant has too many open transfer groups on shard %d. The request had no effect."
                                .formatted(shard));
            }
        }
        return null;
    }

    /** Checks the sagas of {@code legCount} legs that start together. */
    public Response.@Nullable Problem checkLegs(Principal principal, int participantId, int legCount) {
        return checkSaga(principal, participantId, Math.max(0, legCount - 1));
    }

    private long getSagaHeapBytes() {
        return Math.max(capacity.reservedHeapBytes(), capacity.heapBytes() - getPermanentBytes());
    }

    /** Rows and texts have separate tables, so the freed space of one is of no use to the other. */
    private boolean hasSagaMemory(Principal principal, int participantId, long unappliedBytes) {
        long unallocatedBytes = getUnallocatedSagaBytes();
        long unusedRowBytes =
                (sagas.getAllocatedCount() - sagaUsage.getSagaCounts().getTotal()) * SAGA_ROW_BYTES;
        long unusedDetailBytes =
                sagaUsage.getAllocatedDetailBytes() - sagaUsage.getDetailBytes().getTotal();
        long ownRowBytes = sagaUsage.getSagaCounts().get(participantId) * SAGA_ROW_BYTES;
        long ownDetailBytes = sagaUsage.getDetailBytes().get(participantId);
        long ownBytes = ownRowBytes + ownDetailBytes + getGroupAndNoticeBytes(participantId) + unappliedBytes;
        long freeBytes = unallocatedBytes + unusedRowBytes + unusedDetailBytes - unappliedBytes;
        return hasShare(principal, ownBytes, freeBytes)
                && leavesReserve(principal, sagaReserve, ownBytes, freeBytes)
                && (ownBytes <= capacity.reservedHeapBytes()
                        || hasHeapShare(principal, participantId, freeBytes - unappliedBytes))
                && hasShare(principal, ownRowBytes, Math.max(0, unallocatedBytes) + unusedRowBytes)
                && hasShare(principal, ownDetailBytes, Math.max(0, unallocatedBytes) + unusedDetailBytes);
    }

    /** With a share per table, one participant could take half of the free heap for each of them in turn. */
    private boolean hasHeapShare(Principal principal, int participantId, long freeBytes) {
        long ownBytes = getAccountBytes(participantId)
                + refunds.getCounts().get(participantId) * REFUND_COUNTER_BYTES
                + Math.max(0, getSagaBytes(participantId) - capacity.reservedHeapBytes());
        return !context.getRules().combinesHeapShares() || hasShare(principal, ownBytes, freeBytes);
    }

    /** Includes the aliases of the accounts. */
    private long getAccountBytes(int participantId) {
        return aliases.getCounts().get(participantId) * AliasTable.BYTES_PER_ALIAS
                + ledger.getAccountCount(participantId) * ACCOUNT_BYTES
                + ledger.getProfileCount(participantId) * PROFILE_BYTES;
    }

    private long getSagaBytes(int participantId) {
        return sagaUsage.getSagaCounts().get(participantId) * SAGA_ROW_BYTES
                + sagaUsage.getDetailBytes().get(participantId)
                + getGroupAndNoticeBytes(participantId);
    }

    private long getGroupAndNoticeBytes(int participantId) {
        return groups.getUsedBytes().get(participantId)
                + notices.getBytes(ApprovalRole.PAYER, participantId)
                + notices.getRecallBytes(participantId);
    }

    private long getUnallocatedSagaBytes() {
        return getSagaHeapBytes() - getAllocatedSagaBytes();
    }

    /**
     * Returns whether another saga of {@code payerParticipantId} may ask the credit endpoint of {@code participantId}, which adds a notice later. Other participants cause
     * those notices, so they have a share of their own and never refuse the participant's outgoing payments.
     */
    public boolean hasPayeeNoticeCapacity(int payerParticipantId, int participantId) {
        boolean chargesPayer = context.getRules().chargesNoticesToPayers();
        if (notices.isBacklogged(ApprovalRole.PAYEE, participantId)
                && (!chargesPayer || notices.exceedsPayerShare(payerParticipantId, participantId))) {
            return false;
        }
        long ownBytes = chargesPayer
                ? notices.getPayerBytes(payerParticipantId, participantId)
                : notices.getBytes(ApprovalRole.PAYEE, participantId);
        long freeBytes = Math.max(
                getUnallocatedSagaBytes(), Math.max(0, capacity.reservedHeapBytes() / 2 - notices.getTotalBytes()));
        // All payers together may use as much as remains free. Those with few notices may continue to twice that.
        return ownBytes <= freeBytes
                && (!context.getRules().boundsCreditEndpointNotices()
                        || notices.getCappedBytes(participantId)
                                <= (ownBytes <= freeBytes / LIGHT_PAYER_DIVISOR ? 2 : 1) * freeBytes);
    }

    /** Checks a new account. Without the limit on recent ones, each further flood would at once halve what remains for the others. */
    public Response.@Nullable Problem checkNewAccount(Principal principal, int participantId) {
        long freeBytes = getFreePermanentBytes();
        long recentBytes = recentAccounts.getBytes(participantId, context.getTimeMillis());
        boolean exceedsGrowthLimit = recentBytes > 0
                && freeBytes < capacity.heapBytes() / LOW_HEAP_DIVISOR
                && !hasShare(principal, RECENT_ACCOUNTS_DIVISOR * recentBytes, freeBytes)
                // Otherwise the heap is as large as the sizing rule demands.
                && findMaxAccountBytes() >= freeBytes;
        return exceedsGrowthLimit
                        || !leavesReserve(principal, accountReserve, getAccountBytes(participantId), freeBytes)
                ? createMemoryProblem("accounts")
                : checkAccount(principal, participantId);
    }

    /** Checks a new alias, which shares the heap of the accounts. One that reuses a row needs none. */
    public Response.@Nullable Problem checkNewAlias(Principal principal, int participantId) {
        return aliases.hasFreeRow() || checkNewAccount(principal, participantId) == null
                ? null
                : createMemoryProblem("aliases");
    }

    /** Counts an alias that passed {@link #checkNewAlias}. */
    public void recordAlias(Principal principal) {
        if (!principal.isOperator() && !aliases.hasFreeRow()) {
            recentAccounts.advanceTime(context.getTimeMillis());
            recentAccounts.addBytes(principal.participantId(), AliasTable.BYTES_PER_ALIAS);
        }
    }

    private boolean leavesReserve(Principal principal, HeapReserve reserve, long ownBytes, long freeBytes) {
        return !context.getRules().reservesHeapForLightParticipants()
                || principal.isOperator()
                || reserve.allowsGrowth(ownBytes, freeBytes, capacity.reservedHeapBytes() / LIGHT_RESERVE_DIVISOR);
    }

    private long findMaxAccountBytes() {
        long[] maxBytes = {0};
        ledger.forEachAccountCount(
                (participantId, _) -> maxBytes[0] = Math.max(maxBytes[0], getAccountBytes(participantId)));
        return maxBytes[0];
    }

    /** Counts an account that passed {@link #checkNewAccount}. */
    public void recordAccount(Principal principal, boolean hasLimits) {
        if (context.getRules().limitsRecentGrowth() && !principal.isOperator()) {
            recentAccounts.advanceTime(context.getTimeMillis());
            recentAccounts.addBytes(principal.participantId(), ACCOUNT_BYTES + (hasLimits ? PROFILE_BYTES : 0));
        }
    }

    /** Checks the share of {@code participantId} for a new account, or for new limits of one. */
    public Response.@Nullable Problem checkAccount(Principal principal, int participantId) {
        long freeBytes = getFreePermanentBytes();
        return hasShare(principal, getAccountBytes(participantId), freeBytes)
                        && hasHeapShare(principal, participantId, freeBytes)
                ? null
                : createMemoryProblem("accounts");
    }

    /** Checks the counter that a transfer's first refund creates. A small room for counters remains even on a full shard. */
    public Response.@Nullable Problem checkRefundCounter(Principal principal, int participantId) {
        UsageCounter counters = refunds.getCounts();
        long ownBytes = counters.get(participantId) * REFUND_COUNTER_BYTES;
        long freeBytes = getFreePermanentBytes();
        long freeReserveBytes = capacity.reservedHeapBytes() / 2 - counters.getTotal() * REFUND_COUNTER_BYTES;
        return hasShare(principal, ownBytes, freeReserveBytes)
                        || (hasShare(principal, ownBytes, freeBytes)
                                && hasHeapShare(principal, participantId, freeBytes))
                ? null
                : createMemoryProblem("recent refunds");
    }

    /** Checks a write that adds history. A participant's share is measured over the last one to two hours, and as an average of two days. */
    public Response.@Nullable Problem checkHistory(Principal principal, int participantId) {
        recentHistory.advanceTime(context.getTimeMillis());
        return checkHistory(principal, participantId, 0);
    }

    private Response.@Nullable Problem checkHistory(Principal principal, int participantId, long unappliedCount) {
        long unappliedBytes = unappliedCount * HISTORY_BYTES;
        long ownBytes = Math.max(
                recentHistory.getBytes(participantId, context.getTimeMillis()),
                dailyHistory.getBytes(participantId, context.getTimeMillis()) / DAILY_HISTORY_DIVISOR);
        return hasShare(principal, ownBytes + unappliedBytes, capacity.diskBytes() - unappliedBytes)
                ? null
                : createDiskProblem("history");
    }

    /** Counts a transfer that passed {@link #checkHistory}, with texts of {@code detailBytes}. */
    public void recordTransfer(int participantId, int detailBytes) {
        recordHistory(participantId, HISTORY_BYTES + detailBytes);
    }

    public void recordClaim(int participantId) {
        recentHistory.advanceTime(context.getTimeMillis());
        recordHistory(participantId, CLAIM_BYTES);
    }

    private void recordHistory(int participantId, int bytes) {
        if (context.getRules().countsRecentHistory()) {
            recentHistory.addBytes(participantId, bytes);
        }
        if (context.getRules().limitsRecentGrowth()) {
            dailyHistory.advanceTime(context.getTimeMillis());
            dailyHistory.addBytes(participantId, bytes);
        }
    }

    /** Returns whether {@code participantId} may store the key of a restriction although {@link #checkHistory} has refused it. */
    public boolean hasRestrictionReserve(int participantId) {
        return recentRestrictions.getBytes(participantId, context.getTimeMillis()) < RESTRICTION_RESERVE_BYTES;
    }

    /** Counts a key of {@code keyBytes} that passed {@link #hasRestrictionReserve}. */
    public void recordRestriction(int participantId, int keyBytes) {
        recentRestrictions.advanceTime(context.getTimeMillis());
        recentRestrictions.addBytes(participantId, HISTORY_BYTES + keyBytes);
    }

    private static boolean hasShare(Principal principal, long ownAmount, long freeAmount) {
        return (principal.isOperator() ? 0 : ownAmount) < freeAmount;
    }

    private long getFreePermanentBytes() {
        return capacity.heapBytes()
                - getPermanentBytes()
                - Math.max(getAllocatedSagaBytes(), capacity.reservedHeapBytes());
    }

    private long getPermanentBytes() {
        return (long) ledger.getAccountCount() * ACCOUNT_BYTES
                + (long) ledger.getProfileCount() * PROFILE_BYTES
                + (long) ledger.getCreationTermsCount() * CREATION_TERMS_BYTES
                + (long) ledger.getCurrencyCount() * CURRENCY_BYTES
                + ((long) ledger.getSealedPositions().size()
                                + context.getWindows().getOpenRowCount())
                        * POSITION_BYTES
                + (context.getRules().ordersAccounts() ? ledger.getParticipantIndexBytes() : 0)
                + aliases.getAllocatedBytes()
                + caps.estimateBytes()
                + refunds.getCounts().getTotal() * REFUND_COUNTER_BYTES;
    }

    public long getAllocatedSagaBytes() {
        return (long) sagas.getAllocatedCount() * SAGA_ROW_BYTES
                + sagaUsage.getAllocatedDetailBytes()
                + groups.getUsedBytes().getTotal()
                + notices.getTotalBytes();
    }

    private Response.Problem createDiskProblem(String resource) {
        return createProblem("the free disk space of its replicas", resource);
    }

    private Response.Problem createMemoryProblem(String resource) {
        return createProblem("the heap of the smallest node", resource);
    }

    private Response.Problem createProblem(String limit, String resource) {
        return new Response.Problem(
                ErrorCode.CAPACITY_EXCEEDED,
                "Shard " + context.getShard() + " has no room for more " + resource + " of this participant within "
                        + limit + ". The request had no effect.");
    }

    public void writeTo(ByteWriter writer) {
        capacity.writeTo(writer);
        recentHistory.writeTo(writer);
        if (context.getRules().storesRestrictionKeys()) {
            recentRestrictions.writeTo(writer);
        }
        if (context.getRules().limitsRecentGrowth()) {
            dailyHistory.writeTo(writer);
            recentAccounts.writeTo(writer);
        }
    }

    public void restore(ByteReader reader) {
        capacity = ShardCapacity.readFrom(reader);
        recentHistory.restore(reader);
        if (context.getRules().storesRestrictionKeys()) {
            recentRestrictions.restore(reader);
        }
        if (context.getRules().limitsRecentGrowth()) {
            dailyHistory.restore(reader);
            recentAccounts.restore(reader);
        }
    }
}
