package io.sagaledger.server.admission;

import io.sagaledger.gateway.operation.ParticipantQueue;
import io.sagaledger.gateway.operation.ParticipantQueues;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Averages the cost that each participant's queue admits at this node. */
final class UsageMeter {
    private static final double NANOS_PER_SECOND = 1e9;
    private static final long AVERAGING_NANOS = 200_000_000;

    private static final class Average {
        double rate;
        double servedRate;
        long outstandingCost;
        long throttledUntilNanos = Long.MIN_VALUE;
    }

    private final Map<Integer, Average> averagesByParticipantId = new HashMap<>();

    /** Returns the heaviest participants, after {@code elapsedNanos} since the previous call. */
    List<LoadReport.Usage> measureUsages(ParticipantQueues queues, long nowNanos, long elapsedNanos) {
        double weight = -Math.expm1(-(double) elapsedNanos / AVERAGING_NANOS);
        List<LoadReport.Usage> usages = new ArrayList<>();
        queues.forEachQueue((participantId, queue) -> {
            Average average = averagesByParticipantId.computeIfAbsent(participantId, _ -> new Average());
            long usedCost = queue.takeUsedCost();
            long outstandingCost = (long) queue.getOutstandingCount() * ParticipantQueue.WRITE_COST;
            long servedCost = usedCost + average.outstandingCost - outstandingCost;
            average.outstandingCost = outstandingCost;
            average.rate += weight * (usedCost * NANOS_PER_SECOND / elapsedNanos - average.rate);
            average.servedRate += weight * (servedCost * NANOS_PER_SECOND / elapsedNanos - average.servedRate);
            if (queue.takeThrottled()) {
                average.throttledUntilNanos = nowNanos + AVERAGING_NANOS;
            }
            boolean throttled = nowNanos < average.throttledUntilNanos;
            if (throttled || average.rate >= ParticipantQueue.WRITE_COST / 10.0) {
                // An outstanding operation may be a cheap read, or wait for an approval instead of a worker.
                long servedRate = Math.round(Math.max(average.servedRate, average.rate / 4));
                usages.add(new LoadReport.Usage(participantId, Math.round(average.rate), servedRate, throttled));
            }
        });
        usages.sort(Comparator.comparingLong(LoadReport.Usage::rate).reversed());
        return usages.subList(0, Math.min(usages.size(), LoadReport.MAX_USAGE_COUNT));
    }
}
