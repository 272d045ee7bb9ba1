package io.sagaledger.server.admission;

import io.sagaledger.gateway.operation.ParticipantQueue;
import io.sagaledger.gateway.operation.ParticipantQueues;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Averages the cost that each participant's queue admits at this node, and the growth of the node's backlog. */
final class UsageMeter {
    private static final double NANOS_PER_SECOND = 1e9;
    private static final long AVERAGING_NANOS = 200_000_000;
    private static final long BASELINE_AVERAGING_NANOS = 30_000_000_000L;

    private static final class Average {
        private final long averagingNanos;
        double rate;
        long throttledUntilNanos = Long.MIN_VALUE;

        Average(long averagingNanos) {
            this.averagingNanos = averagingNanos;
        }

        double addCost(long cost, long elapsedNanos) {
            rate -= Math.expm1(-(double) elapsedNanos / averagingNanos)
                    * (cost * NANOS_PER_SECOND / elapsedNanos - rate);
            return rate;
        }
    }

    private final Map<Integer, Average> averagesByParticipantId = new HashMap<>();

    /** Each is updated only while its participant is admitted in full. */
    private final Map<Integer, Average> baselinesByParticipantId = new HashMap<>();

    private final Map<Integer, Double> offeredFactors = new HashMap<>();
    private final Average backlogGrowth = new Average(AVERAGING_NANOS);
    private final Average baseline = new Average(BASELINE_AVERAGING_NANOS);
    private long unappliedWriteCount;

    /** Returns the active participants, the heaviest first, after {@code elapsedNanos} since the previous call. */
    List<LoadReport.Usage> measureUsages(ParticipantQueues queues, long nowNanos, long elapsedNanos) {
        List<LoadReport.Usage> usages = new ArrayList<>();
        offeredFactors.clear();
        queues.forEachQueue((participantId, queue) -> {
            queue.takeOfferedFactor().ifPresent(factor -> offeredFactors.put(participantId, factor));
            Average average = averagesByParticipantId.computeIfAbsent(participantId, _ -> new Average(AVERAGING_NANOS));
            long cost = queue.takeUsedCost();
            long rate = Math.round(average.addCost(cost, elapsedNanos));
            if (queue.takeThrottled()) {
                average.throttledUntilNanos = nowNanos + AVERAGING_NANOS;
            }
            boolean throttled = nowNanos < average.throttledUntilNanos;
            Average participantBaseline =
                    baselinesByParticipantId.computeIfAbsent(participantId, _ -> new Average(BASELINE_AVERAGING_NANOS));
            double steadyRate = computeSteadyRate(participantId);
            if (!throttled) {
                participantBaseline.addCost(cost, elapsedNanos);
            } else if (rate < steadyRate && offeredFactors.getOrDefault(participantId, 0.0) * rate > steadyRate) {
                // Part of its steady load is refused, so the excess may consist of retries.
                offeredFactors.remove(participantId);
            }
            int outstandingCount = queue.getOutstandingCount();
            if (throttled || outstandingCount > 0 || rate >= ParticipantQueue.WRITE_COST / 10) {
                usages.add(new LoadReport.Usage(participantId, rate, outstandingCount, throttled));
            }
        });
        usages.sort(Comparator.comparingLong(LoadReport.Usage::rate).reversed());
        return usages;
    }

    /** Returns the known values of {@link ParticipantQueue#takeOfferedFactor} in the last {@link #measureUsages}, by participant id. */
    Map<Integer, Double> getOfferedFactors() {
        return offeredFactors;
    }

    /** Returns the cost per second at this node up to which the load of {@code participantId} has not risen. */
    double computeSteadyRate(int participantId) {
        Average participantBaseline = baselinesByParticipantId.get(participantId);
        return participantBaseline == null ? 0 : ClusterLoad.MAX_STEADY_RATE_FACTOR * participantBaseline.rate;
    }

    /** Returns the long-term average of the node's {@code admittedRate}. */
    long measureBaseline(long admittedRate, long elapsedNanos) {
        return Math.round(baseline.addCost(Math.round(admittedRate * (elapsedNanos / NANOS_PER_SECOND)), elapsedNanos));
    }

    /** Returns the cost per second by which the unapplied writes grow. */
    long measureBacklogGrowth(long writeCount, long elapsedNanos) {
        long addedCost = (writeCount - unappliedWriteCount) * ParticipantQueue.WRITE_COST;
        unappliedWriteCount = writeCount;
        return Math.round(backlogGrowth.addCost(addedCost, elapsedNanos));
    }
}
