package io.sagaledger.server.admission;

import io.sagaledger.replica.machine.WorkClass;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** Measures each participant's {@link Demand} at this node. Any thread records, and one thread reads. */
final class DemandMeter {
    private static final double NANOS_PER_SECOND = 1e9;
    private static final long UPDATE_INTERVAL_NANOS = 100_000_000;
    private static final double RATE_TIME_CONSTANT_SECONDS = 0.2;
    private static final double USUAL_RATE_TIME_CONSTANT_SECONDS = 60;

    /** A participant below this rate counts as absent. */
    private static final double MIN_RATE = 0.01;

    private static final class Counter {
        final LongAdder admittedCost = new LongAdder();
        final LongAdder refusedCost = new LongAdder();
        final LongAdder decisionCost = new LongAdder();
        double rate;
        double decisionRate;
        double usualRate;
    }

    private final Map<Integer, Counter> countersByParticipantId = new ConcurrentHashMap<>();
    private Demands demands = Demands.NONE;
    private long updateNanos;

    DemandMeter(long nowNanos) {
        updateNanos = nowNanos;
    }

    void recordRequest(int participantId, WorkClass workClass, int cost, boolean admitted) {
        Counter counter = countersByParticipantId.get(participantId);
        if (counter == null) {
            counter = countersByParticipantId.computeIfAbsent(participantId, _ -> new Counter());
        }
        (admitted ? counter.admittedCost : counter.refusedCost).add(cost);
        if (workClass == WorkClass.DECISION) {
            counter.decisionCost.add(cost);
        }
    }

    Demands measureDemands(long nowNanos) {
        if (nowNanos - updateNanos < UPDATE_INTERVAL_NANOS) {
            return demands;
        }
        double elapsedSeconds = (nowNanos - updateNanos) / NANOS_PER_SECOND;
        updateNanos = nowNanos;
        double rateWeight = -Math.expm1(-elapsedSeconds / RATE_TIME_CONSTANT_SECONDS);
        double usualRateWeight = -Math.expm1(-elapsedSeconds / USUAL_RATE_TIME_CONSTANT_SECONDS);
        List<Demand> measured = new ArrayList<>();
        countersByParticipantId.forEach((participantId, counter) -> {
            double admittedRate = counter.admittedCost.sumThenReset() / elapsedSeconds;
            counter.decisionRate +=
                    rateWeight * (counter.decisionCost.sumThenReset() / elapsedSeconds - counter.decisionRate);
            double refusedRate = counter.refusedCost.sumThenReset() / elapsedSeconds;
            counter.rate += rateWeight * (admittedRate + refusedRate - counter.rate);
            // A flood that is being limited must not become usual, which would end its limit.
            if (refusedRate == 0 || admittedRate < counter.usualRate) {
                counter.usualRate += usualRateWeight * (admittedRate - counter.usualRate);
            }
            if (counter.rate >= MIN_RATE) {
                measured.add(new Demand(participantId, counter.rate, counter.decisionRate, counter.usualRate));
            }
        });
        demands = Demands.summarize(measured);
        return demands;
    }
}
