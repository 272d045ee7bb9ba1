package io.sagaledger.server.timing;

import io.sagaledger.consensus.LogEntry;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Times a sample of the node's log entries, from their first command to the end of their apply. */
public final class EntryTimer {
    /** Odd, so that the sample has no fixed relation to the cycles of two workers. */
    private static final int ENTRIES_PER_SAMPLE = 7;

    /** A proposal that is not committed after this long is taken as lost with its epoch. */
    private static final long PROPOSAL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    @SuppressWarnings("ArrayRecordComponent") // The array's identity recognizes the entry.
    private record Proposal(byte[] payload, long timeNanos) {}

    private final PhaseTimes phases;
    private final int site;
    private final LongSupplier monotonicNanos;
    private final LongSupplier logTimeMillis;
    private final IntToLongFunction cycleStartNanosByShard;

    /** By shard, the start of the cycle that deferred the open entry, or null. Each element belongs to the shard's worker. */
    private final @Nullable Long[] deferralNanos;

    /** By shard, the one proposal that is being timed. */
    private final AtomicReferenceArray<@Nullable Proposal> proposals;

    public EntryTimer(
            PhaseTimes phases,
            int site,
            int groupCount,
            LongSupplier monotonicNanos,
            LongSupplier logTimeMillis,
            IntToLongFunction cycleStartNanosByShard) {
        this.phases = phases;
        this.site = site;
        this.monotonicNanos = monotonicNanos;
        this.logTimeMillis = logTimeMillis;
        this.cycleStartNanosByShard = cycleStartNanosByShard;
        deferralNanos = new Long[groupCount];
        proposals = new AtomicReferenceArray<>(groupCount);
    }

    /** Called by the shard's worker when a cycle ends without proposing the shard's commands. */
    public void recordDeferral(int shard) {
        if (deferralNanos[shard] == null) {
            deferralNanos[shard] = cycleStartNanosByShard.applyAsLong(shard);
        }
    }

    /** Called by the shard's worker. */
    public void recordProposal(int shard, byte[] payload) {
        long nowNanos = monotonicNanos.getAsLong();
        Long deferredNanos = deferralNanos[shard];
        deferralNanos[shard] = null;
        Proposal timed = proposals.get(shard);
        if (timed == null || nowNanos - timed.timeNanos() > PROPOSAL_TIMEOUT_NANOS) {
            proposals.set(shard, new Proposal(payload, nowNanos));
            long startNanos = deferredNanos == null ? cycleStartNanosByShard.applyAsLong(shard) : deferredNanos;
            phases.recordDuration(Phase.ENTRY_WAIT, nowNanos - startNanos);
        }
    }

    /** Called by consensus. Returns whether the entry's apply is to be timed with {@link #recordApply}. */
    @SuppressWarnings("ReferenceEquality")
    public boolean recordCommit(int shard, LogEntry entry) {
        Proposal timed = proposals.get(shard);
        if (timed != null && timed.payload() == entry.payload()) {
            proposals.set(shard, null);
            phases.recordDuration(Phase.OWNER_COMMIT, monotonicNanos.getAsLong() - timed.timeNanos());
        }
        boolean sampled = entry.index() % ENTRIES_PER_SAMPLE == 0;
        if (sampled && entry.leaderSite() != site) {
            phases.recordDuration(
                    Phase.FOLLOWER_COMMIT,
                    TimeUnit.MILLISECONDS.toNanos(logTimeMillis.getAsLong() - entry.timeMillis()));
        }
        return sampled;
    }

    /** Called by the shard's worker, after it has applied an entry. */
    public void recordApply(long commitNanos, long applyStartNanos) {
        phases.recordDuration(Phase.COMMIT_TO_APPLY, applyStartNanos - commitNanos);
        phases.recordDuration(Phase.APPLY, monotonicNanos.getAsLong() - applyStartNanos);
    }
}
