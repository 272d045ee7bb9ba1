package io.sagaledger.server.admission;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the participants that cause an overload. Under a limit a flood is admitted at no higher rate than a large steady participant,
 * so they are ranked by demand, which is the rate that each would have without the limit.
 */
final class FloodDetector {
    /** Outlasts the backlog that a flood leaves, and the backoff of a refused client. */
    private static final double AVERAGING_SECONDS = 10;

    /** In cost per second. */
    private final Map<Integer, Double> demandsByParticipantId = new HashMap<>();

    private double maxDemand;

    /**
     * The heaviest participants, without which the cluster would keep up.
     *
     * @param otherRates the cost per second of each other participant
     */
    record Flood(Set<Integer> participantIds, List<Double> otherRates) {
        static final Flood NONE = new Flood(Set.of(), List.of());

        /** The part of the share that a flooding participant always keeps. */
        private static final double MIN_SHARE_FRACTION = 0.1;

        /** Leaves room for the bursts of the other participants, and slows the start of a second flood. */
        private static final double MAX_GROWTH_FACTOR = 2;

        double sumOtherRates() {
            return otherRates.stream().mapToDouble(Double::doubleValue).sum();
        }

        /** Returns the most that {@code participantId} may use. What the others use beyond {@code share} is taken from the flood. */
        double adjustShare(int participantId, double share) {
            if (!participantIds.contains(participantId)) {
                return otherRates.isEmpty() ? share : Math.max(share, MAX_GROWTH_FACTOR * otherRates.getFirst());
            }
            double excessRate = otherRates.stream()
                    .takeWhile(rate -> rate > share)
                    .mapToDouble(rate -> rate - share)
                    .sum();
            return Math.max(MIN_SHARE_FRACTION * share, share - excessRate / participantIds.size());
        }
    }

    /**
     * Updates the demands. They equal the admitted rates while no node is congested, and otherwise fall slowly.
     *
     * @param offeredFactors by participant id, the operations offered to this node per admitted one, where it is known
     */
    void updateDemands(ClusterLoad load, Map<Integer, Double> offeredFactors, double elapsedSeconds) {
        if (!load.hasFlag(LoadReport.Flag.CONGESTED)) {
            demandsByParticipantId.clear();
        }
        load.getParticipantIds().forEach(participantId -> demandsByParticipantId.putIfAbsent(participantId, 0.0));
        double weight = -Math.expm1(-elapsedSeconds / AVERAGING_SECONDS);
        demandsByParticipantId.replaceAll((participantId, demand) -> {
            double rate = load.computeRate(participantId);
            Double offeredFactor = offeredFactors.get(participantId);
            double offeredRate =
                    !load.isThrottled(participantId) ? rate : offeredFactor == null ? demand : offeredFactor * rate;
            return Math.max(rate, demand + weight * (offeredRate - demand));
        });
        maxDemand = demandsByParticipantId.values().stream().reduce(0.0, Math::max);
    }

    /** Returns the fewest participants that each demand clearly more than any other, and without which the load is below {@code servedRate}. */
    Flood findFlood(ClusterLoad load, double servedRate) {
        List<Integer> participantIds = demandsByParticipantId.keySet().stream()
                .sorted(Comparator.comparingDouble(this::getDemand).reversed())
                .toList();
        double otherRate = load.computeUnlistedRate()
                + participantIds.stream()
                        .mapToDouble(participantId -> estimateRate(load, participantId))
                        .sum();
        for (int count = 1; count < participantIds.size(); count++) {
            int lastId = participantIds.get(count - 1);
            otherRate -= estimateRate(load, lastId);
            if (otherRate < servedRate
                    && getDemand(lastId) > ClusterLoad.MAX_STEADY_RATE_FACTOR * getDemand(participantIds.get(count))) {
                return new Flood(
                        Set.copyOf(participantIds.subList(0, count)),
                        participantIds.stream()
                                .skip(count)
                                .map(load::computeRate)
                                .sorted(Comparator.reverseOrder())
                                .toList());
            }
        }
        return Flood.NONE;
    }

    /** Returns whether another participant demands clearly more than {@code participantId}. */
    boolean isBelowHeaviest(int participantId) {
        return maxDemand > ClusterLoad.MAX_STEADY_RATE_FACTOR * getDemand(participantId);
    }

    private double getDemand(int participantId) {
        return demandsByParticipantId.getOrDefault(participantId, 0.0);
    }

    /** The demand follows peaks, so it overstates a participant that is admitted in full. */
    private double estimateRate(ClusterLoad load, int participantId) {
        return load.isThrottled(participantId) ? getDemand(participantId) : load.computeRate(participantId);
    }
}
