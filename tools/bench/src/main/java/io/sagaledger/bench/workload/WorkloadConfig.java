package io.sagaledger.bench.workload;

import io.sagaledger.bench.check.AccountRange;
import io.sagaledger.bench.client.Protocol;
import io.sagaledger.bench.load.Flood;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of a generated workload. Each participant has one worker, which sends the traffic of its payers.
 *
 * @param payerSkew the Zipf exponent of each participant's payers; 0 is uniform
 * @param overloadRetryCount how often a saga that gets 429 is resent at once, each time with a status poll
 * @param approvalAddress the host at which the nodes reach this process, and the first port or 0 for any
 */
public record WorkloadConfig(
        Workload workload,
        AccountRange accounts,
        String currency,
        int participantCount,
        long seed,
        double payerSkew,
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

    /** Returns 1 for a participant's most frequent payer under {@code payerSkew}, 2 for the next, and so on. */
    long getPayerRank(long accountId) {
        return (accounts.getOffset(accountId) - 1L) / participantCount + 1;
    }

    /** Returns the participant's payer of that rank. The hot account is not a payer. */
    long getPayerId(int participantIndex, long rank) {
        return accounts.firstId() + (participantIndex == 0 ? rank : rank - 1) * participantCount + participantIndex;
    }

    int getPayerCount(int participantIndex) {
        return Math.ceilDiv(accounts.count() - participantIndex, participantCount) - (participantIndex == 0 ? 1 : 0);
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
        return workload.hasPeakMix()
                ? Math.ceilDiv(Math.round(accounts.count() * OPEN_HOLDS_PER_ACCOUNT), participantCount)
                : 0;
    }
}
