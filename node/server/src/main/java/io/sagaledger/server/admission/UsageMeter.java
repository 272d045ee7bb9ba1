package io.sagaledger.server.admission;

import com.carrotsearch.hppc.IntObjectHashMap;
import io.sagaledger.gateway.operation.ParticipantQueue;
import io.sagaledger.gateway.operation.ParticipantQueues;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;

/** Averages the cost that each participant's queue admits at this node, and the growth of the node's backlog. */
final class UsageMeter {
    private static final double NANOS_PER_SECOND = 1e9;
    private static final long AVERAGING_NANOS = 200_000_000;
    private static final long BASELINE_AVERAGING_NANOS = 30_000_000_000L;

    /** An exponential moving average of a cost per second. */
    private static final class Average {
        double rate;

        double addCost(long cost, long elapsedNanos, double weight) {
            rate += weight * (cost * NANOS_PER_SECOND / elapsedNanos - rate);
            return rate;
        }
    }

    private static final class ParticipantMeter {
        final Average recent = new Average();

        /** It is updated only while the participant is admitted in full. */
        final Average baseline = new Average();

        long throttledUntilNanos = Long.MIN_VALUE;

        double getSteadyRate() {
            return ClusterLoad.MAX_STEADY_RATE_FACTOR * baseline.rate;
        }
    }

    private final IntObjectHashMap<ParticipantMeter> metersByParticipantId = new IntObjectHashMap<>();
    private final Map<Integer, Double> offeredFactors = new HashMap<>();
    private final Average backlogGrowth = new Average();
    private final Average baseline = new Average();
    private long unappliedWriteCount;

    private static double computeWeight(long elapsedNanos, long averagingNanos) {
        return -Math.expm1(-(double) elapsedNanos / averagingNanos);
    }

    /** Returns the active participants, the heaviest first, after {@code elapsedNanos} since the previous call. */
    List<LoadReport.Usage> measureUsages(ParticipantQueues queues, long nowNanos, long elapsedNanos) {
        List<LoadReport.Usage> usages = new ArrayList<>();
        offeredFactors.clear();
        double recentWeight = computeWeight(elapsedNanos, AVERAGING_NANOS);
        double baselineWeight = computeWeight(elapsedNanos, BASELINE_AVERAGING_NANOS);
        queues.forEachQueue((participantId, queue) -> {
            ParticipantMeter meter = metersByParticipantId.get(participantId);
            if (meter == null) {
                meter = new ParticipantMeter();
                metersByParticipantId.put(participantId, meter);
            }
            OptionalDouble offeredFactor = queue.takeOfferedFactor();
            long cost = queue.takeUsedCost();
            long rate = Math.round(meter.recent.addCost(cost, elapsedNanos, recentWeight));
            if (queue.takeThrottled()) {
                meter.throttledUntilNanos = nowNanos + AVERAGING_NANOS;
            }
            boolean throttled = nowNanos < meter.throttledUntilNanos;
            double steadyRate = meter.getSteadyRate();
            if (!throttled) {
                meter.baseline.addCost(cost, elapsedNanos, baselineWeight);
            }
            // If part of its steady load is refused, the excess may consist of retries.
            if (offeredFactor.isPresent()
                    && !(throttled && rate < steadyRate && offeredFactor.getAsDouble() * rate > steadyRate)) {
                offeredFactors.put(participantId, offeredFactor.getAsDouble());
            }
            int outstandingCount = queue.getOutstandingCount();
            if (throttled || outstandingCount > 0 || rate >= ParticipantQueue.WRITE_COST / 10) {
                usages.add(new LoadReport.Usage(participantId, rate, outstandingCount, throttled));
            }
        });
        usages.sort((first, second) -> Long.compare(second.rate(), first.rate()));
        return usages;
    }

    /** Returns the known values of {@link ParticipantQueue#takeOfferedFactor} in the last {@link #measureUsages}, by participant id. */
    Map<Integer, Double> getOfferedFactors() {
        return offeredFactors;
    }

    /** Returns the cost per second at this node up to which the load of {@code participantId} has not risen. */
    double computeSteadyRate(int participantId) {
        ParticipantMeter meter = metersByParticipantId.get(participantId);
        return meter == null ? 0 : meter.getSteadyRate();
    }

    /** Returns the long-term average of the node's {@code admittedRate}. */
    long measureBaseline(long admittedRate, long elapsedNanos) {
        return Math.round(baseline.addCost(
                Math.round(admittedRate * (elapsedNanos / NANOS_PER_SECOND)),
                elapsedNanos,
                computeWeight(elapsedNanos, BASELINE_AVERAGING_NANOS)));
    }

    /** Returns the cost per second by which the unapplied writes grow. */
    long measureBacklogGrowth(long writeCount, long elapsedNanos) {
        long addedCost = (writeCount - unappliedWriteCount) * ParticipantQueue.WRITE_COST;
        unappliedWriteCount = writeCount;
        return Math.round(backlogGrowth.addCost(addedCost, elapsedNanos, computeWeight(elapsedNanos, AVERAGING_NANOS)));
    }
}
