package io.sagaledger.bench.workload;

import io.sagaledger.bench.check.AccountRange;
import io.sagaledger.bench.client.Protocol;
import io.sagaledger.bench.load.Flood;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of a generated workload. Each participant has one worker, which sends the traffic of its payers.
 *
 * @param overloadRetryCount how often a saga that gets 429 is resent at once, each time with a status poll
 * @param approvalAddress the host at which the nodes reach this process, and the first port or 0 for any
 */
public record WorkloadConfig(
        Workload workload,
        AccountRange accounts,
        String currency,
        int participantCount,
        long seed,
        Protocol protocol,
        int overloadRetryCount,
        InetSocketAddress approvalAddress,
        @Nullable Flood flood) {
    private static final double OPEN_HOLDS_PER_ACCOUNT = 1_500_000.0 / 40_000_000;
    private static final double STORM_PLAIN_SHARE = 5_000.0 / 72_000;

    /** The merchant of {@code peak}, and the hot account of the hot workloads. It belongs to participant 0. */
    long getHotAccountId() {
        return accounts.firstId();
    }

    int getParticipantIndex(long accountId) {
        return accounts.getOffset(accountId) % participantCount;
    }

    /** In a storm the last participant has no approval endpoint, and sends the plain transfers. */
    boolean needsApproval(int participantIndex) {
        return workload.usesApproval() && !(workload.isStorm() && participantIndex == participantCount - 1);
    }

    /** Returns null unless the worker's participant floods. */
    @Nullable
    Flood findFlood(int workerIndex) {
        return flood != null && flood.workerIndex() == workerIndex ? flood : null;
    }

    boolean floodsWith(int workerIndex, Flood.Kind kind) {
        Flood ownFlood = findFlood(workerIndex);
        return ownFlood != null && ownFlood.kind() == kind;
    }

    /** Returns the first account of the participant. */
    long getFirstAccountId(int participantIndex) {
        return accounts.firstId() + participantIndex;
    }

    /** Returns the worker's rate as a fraction of the offered rate. */
    double getRateShare(int workerIndex) {
        if (!workload.isStorm()) {
            return 1.0 / (flood == null ? participantCount : participantCount - 1);
        }
        return needsApproval(workerIndex) ? 1.0 / (participantCount - 1) : STORM_PLAIN_SHARE;
    }

    long getInitialHoldsPerWorker() {
        return workload == Workload.PEAK
                ? Math.ceilDiv(Math.round(accounts.count() * OPEN_HOLDS_PER_ACCOUNT), participantCount)
                : 0;
    }
}
