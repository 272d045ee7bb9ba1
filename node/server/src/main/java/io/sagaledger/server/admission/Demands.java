package io.sagaledger.server.admission;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The demands at one node or at all: the heaviest participants one by one, and the sum of the others.
 *
 * @param heaviest in descending order of their rates
 */
record Demands(List<Demand> heaviest, double otherRate, int otherCount) {
    static final Demands NONE = new Demands(List.of(), 0, 0);

    private static final int MAX_LISTED_COUNT = 16;

    /** Summarizes the demands of all participants at one node. */
    static Demands summarize(List<Demand> demands) {
        List<Demand> sorted = sortByRate(demands);
        int listedCount = Math.min(MAX_LISTED_COUNT, sorted.size());
        return new Demands(
                List.copyOf(sorted.subList(0, listedCount)),
                sorted.stream().skip(listedCount).mapToDouble(Demand::rate).sum(),
                sorted.size() - listedCount);
    }

    /** Adds the demands at several nodes. The unlisted participants are taken to be the same ones at each. */
    static Demands combine(Collection<Demands> nodes) {
        Map<Integer, Demand> demandsByParticipantId = new HashMap<>();
        nodes.forEach(node -> node.heaviest.forEach(
                demand -> demandsByParticipantId.merge(demand.participantId(), demand, Demand::plus)));
        return new Demands(
                sortByRate(demandsByParticipantId.values()),
                nodes.stream().mapToDouble(Demands::otherRate).sum(),
                nodes.stream().mapToInt(Demands::otherCount).max().orElse(0));
    }

    private static List<Demand> sortByRate(Collection<Demand> demands) {
        return demands.stream()
                .sorted(Comparator.comparingDouble(Demand::rate).reversed())
                .toList();
    }

    double getTotalRate() {
        return otherRate + heaviest.stream().mapToDouble(Demand::rate).sum();
    }

    /** Returns the mean rate of an unlisted participant. */
    double getUnlistedRate() {
        return otherCount == 0 ? 0 : otherRate / otherCount;
    }

    /** Returns the participant whose surge exceeds the demand of all others together, if another bank is active. */
    @Nullable
    Demand findRunaway() {
        long bankCount = otherCount
                + heaviest.stream().filter(demand -> !demand.isOperator()).count();
        if (bankCount < 2) {
            return null;
        }
        Demand first = heaviest.getFirst();
        return first.isSurging() && 2 * first.rate() > getTotalRate() ? first : null;
    }

    /** Returns the limit per participant that refuses {@code refusedFraction} of all demand, heaviest first (max-min fairness). */
    double computeFairRate(double refusedFraction) {
        if (refusedFraction == 0) {
            return Double.POSITIVE_INFINITY;
        }
        double admittedRate = (1 - refusedFraction) * getTotalRate();
        double lowRate = 0;
        double highRate = admittedRate;
        // Bisection, because the unlisted participants can be lighter or heavier than the limit.
        for (int iteration = 0; iteration < 30; iteration++) {
            double rate = (lowRate + highRate) / 2;
            if (sumUpTo(rate) > admittedRate) {
                highRate = rate;
            } else {
                lowRate = rate;
            }
        }
        return highRate;
    }

    private double sumUpTo(double maxRate) {
        double sum = otherCount * Math.min(maxRate, getUnlistedRate());
        for (Demand demand : heaviest) {
            sum += Math.min(maxRate, demand.rate());
        }
        return sum;
    }

    void writeTo(ByteWriter writer) {
        writer.writeList(heaviest, Demand::writeTo);
        writer.writeVarLong(Math.round(otherRate));
        writer.writeVarLong(otherCount);
    }

    static Demands readFrom(ByteReader reader) {
        return new Demands(reader.readList(Demand::readFrom), (double) reader.readVarLong(), reader.readVarInt());
    }
}
