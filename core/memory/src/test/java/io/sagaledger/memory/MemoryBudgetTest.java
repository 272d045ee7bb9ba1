package io.sagaledger.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.sagaledger.memory.MemoryBudget.Reservation;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
    private final MemoryBudget budget = new MemoryBudget(9_000);

    @Test
    void oneReservationLeavesRoomForTheNextOfItsParticipant() {
        assertThat(fillReservation(budget.createReservation(1))).isEqualTo(3_000);
        assertThat(fillReservation(budget.createReservation(1))).isEqualTo(1_000);
    }

    @Test
    void oneParticipantLeavesRoomForTheNext() {
        assertThat(fillParticipant(1)).isEqualTo(4_499);
        assertThat(fillParticipant(2)).isEqualTo(2_250);
    }

    @Test
    void forcedBytesBlockReservationsUntilTheyAreReleased() {
        Reservation forced = budget.createReservation(1);
        forced.forceReserve(10_000);
        assertThat(budget.createReservation(2).tryReserve(1)).isFalse();

        forced.releaseBytes(10_000);

        assertThat(budget.getReservedBytes()).isZero();
        assertThat(forced.tryReserve(3_000)).isTrue();
        assertThatIllegalStateException().isThrownBy(() -> forced.releaseBytes(3_001));
    }

    @Test
    void concurrentReservationsStayWithinTheCapacity() {
        long grantedBytes = IntStream.range(0, 64)
                .parallel()
                .mapToLong(this::fillParticipant)
                .sum();

        assertThat(grantedBytes).isEqualTo(budget.getReservedBytes()).isLessThanOrEqualTo(9_000);
    }

    @Test
    void takesAQuarterOfTheHeap() {
        assertThat(MemoryPlan.createFromJvmLimits(1).getRequestBudget().getMaxCapacityBytes())
                .isEqualTo(Runtime.getRuntime().maxMemory() / 4);
    }

    private static long fillReservation(Reservation reservation) {
        long byteCount = 0;
        while (reservation.tryReserve(1)) {
            byteCount++;
        }
        return byteCount;
    }

    private long fillParticipant(int participantId) {
        long byteCount = 0;
        while (budget.createReservation(participantId).tryReserve(1)) {
            byteCount++;
        }
        return byteCount;
    }
}
