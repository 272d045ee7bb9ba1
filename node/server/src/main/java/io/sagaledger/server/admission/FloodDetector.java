package io.sagaledger.server.admission;

import com.carrotsearch.hppc.IntObjectHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the participants that cause an overload. Under a limit a flood is admitted at no higher rate than a large steady participant,
 * so they are ranked by demand, which is the rate that each would have without the limit.
 */
final class FloodDetector {
    /** Outlasts the backlog that a flood leaves, and the backoff of a refused client. */
    private static final double AVERAGING_SECONDS = 10;

    private final IntObjectHashMap<Demand> demandsByParticipantId = new IntObjectHashMap<>();

    /** Stays nearly sorted from one {@link #findFlood} to the next. */
    private final List<Demand> demands = new ArrayList<>();

    private double maxDemand;

    private static final class Demand {
        final int participantId;

        /** In cost per second. */
        double rate;

        Demand(int participantId) {
            this.participantId = participantId;
        }
    }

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
            demands.clear();
        }
        load.forEachParticipantId(participantId -> {
            if (!demandsByParticipantId.containsKey(participantId)) {
                demands.add(new Demand(participantId));
                demandsByParticipantId.put(participantId, demands.getLast());
            }
        });
        double weight = -Math.expm1(-elapsedSeconds / AVERAGING_SECONDS);
        maxDemand = 0;
        for (Demand demand : demands) {
            double rate = load.computeRate(demand.participantId);
            double offeredRate = rate;
            if (load.isThrottled(demand.participantId)) {
                Double offeredFactor = offeredFactors.get(demand.participantId);
                offeredRate = offeredFactor == null ? demand.rate : offeredFactor * rate;
            }
            demand.rate = Math.max(rate, demand.rate + weight * (offeredRate - demand.rate));
            maxDemand = Math.max(maxDemand, demand.rate);
        }
    }

    /** Returns the fewest participants that each demand clearly more than any other, and without which the load is below {@code servedRate}. */
    Flood findFlood(ClusterLoad load, double servedRate) {
        demands.sort((first, second) -> Double.compare(second.rate, first.rate));
        double otherRate = load.computeUnlistedRate()
                + demands.stream()
                        .mapToDouble(demand -> estimateRate(load, demand))
                        .sum();
        for (int count = 1; count < demands.size(); count++) {
            Demand last = demands.get(count - 1);
            otherRate -= estimateRate(load, last);
            if (otherRate < servedRate && last.rate > ClusterLoad.MAX_STEADY_RATE_FACTOR * demands.get(count).rate) {
                double[] otherRates = demands.stream()
                        .skip(count)
                        .mapToDouble(demand -> load.computeRate(demand.participantId))
                        .toArray();
                Arrays.sort(otherRates);
                return new Flood(
                        demands.stream()
                                .limit(count)
                                .map(demand -> demand.participantId)
                                .collect(Collectors.toUnmodifiableSet()),
                        Arrays.stream(otherRates).boxed().toList().reversed());
            }
        }
        return Flood.NONE;
    }

    /** Returns whether another participant demands clearly more than {@code participantId}. */
    boolean isBelowHeaviest(int participantId) {
        Demand demand = demandsByParticipantId.get(participantId);
        return maxDemand > ClusterLoad.MAX_STEADY_RATE_FACTOR * (demand == null ? 0 : demand.rate);
    }

    /** The demand follows peaks, so it overstates a participant that is admitted in full. */
    private static double estimateRate(ClusterLoad load, Demand demand) {
        return load.isThrottled(demand.participantId) ? demand.rate : load.computeRate(demand.participantId);
    }
}
