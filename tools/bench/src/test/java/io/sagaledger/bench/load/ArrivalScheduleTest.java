package io.sagaledger.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.bench.metrics.RunClock;
import java.util.List;
import org.junit.jupiter.api.Test;

class ArrivalScheduleTest {
    @Test
    void compressesMeasuredArrivalsIntoBursts() {
        var clock = new RunClock(0, 1);
        var bursts = new Bursts(3, 3 * RunClock.NANOS_PER_SECOND);
        var schedule = new ArrivalSchedule(List.of(new Phase(10, 0, 0, 1, 7, bursts)), 1, clock);
        int[] arrivalCounts = new int[7];

        while (schedule.getNextNanos() != ArrivalSchedule.END) {
            arrivalCounts[clock.getSecondIndex(schedule.removeNext())]++;
        }

        assertThat(arrivalCounts).containsExactly(10, 30, 0, 0, 30, 0, 0);
    }

    @Test
    void rampsToEachRateAndCarriesFractionsOver() {
        var clock = new RunClock(0, 0);
        var schedule = new ArrivalSchedule(List.of(new Phase(10, 0, 1, 1, 3), new Phase(30, 3, 1, 4, 5)), 0.25, clock);

        int[] arrivalCounts = new int[5];
        while (schedule.getNextNanos() != ArrivalSchedule.END) {
            arrivalCounts[clock.getSecondIndex(schedule.removeNext())]++;
        }

        assertThat(arrivalCounts).containsExactly(2, 2, 3, 5, 7);
    }
}
