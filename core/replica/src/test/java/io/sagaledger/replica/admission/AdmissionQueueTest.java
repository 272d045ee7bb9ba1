package io.sagaledger.replica.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.replica.TestRequest;
import io.sagaledger.replica.machine.Principal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AdmissionQueueTest {
    private static final long SECOND = 1_000_000_000L;

    private final List<PendingWrite> refused = new ArrayList<>();
    private final AdmissionQueue queue = new AdmissionQueue(refused::add);

    @Test
    void refusesOnArrivalAfterLongWaitAndKeepsTheQueuedWrites() {
        addWrite(0);
        addWrite(2 * SECOND);
        assertThat(refused).isEmpty();

        addWrite(3 * SECOND);

        assertThat(refused).extracting(write -> write.timerStartNanos).containsExactly(3 * SECOND);
        assertThat(queue.size()).isEqualTo(2);
    }

    @Test
    void toleratesNoBurstUntilTheOverloadHasEnded() {
        addWrite(0);
        addWrite(3 * SECOND);
        queue.admitWrite(3 * SECOND);
        addWrite(4 * SECOND);
        addWrite(5 * SECOND);
        assertThat(queue.size()).isOne();

        queue.admitWrite(5 * SECOND);
        addWrite(10 * SECOND);
        addWrite(11 * SECOND);
        assertThat(queue.size()).isEqualTo(2);
    }

    @Test
    void refusesWriteThatIsNeverAdmitted() {
        addWrite(0);
        addWrite(2 * SECOND);

        queue.expireWrites(11 * SECOND);

        assertThat(refused).extracting(write -> write.timerStartNanos).containsExactly(0L);
        assertThat(queue.admitWrite(11 * SECOND).timerStartNanos).isEqualTo(11 * SECOND);
    }

    @Test
    void neitherDelaysNorRefusesAParticipantBehindAnothersBacklog() {
        IntStream.range(0, 100).forEach(_ -> addWrite(0));
        addWrite(3 * SECOND);
        var light = new PendingWrite(new TestRequest(1).toRow(new Principal(7, 1)), 0, 0, 3 * SECOND);

        queue.addOrRefuse(light, 3 * SECOND);

        assertThat(refused).hasSize(1);
        assertThat(List.of(queue.admitWrite(3 * SECOND), queue.admitWrite(3 * SECOND)))
                .contains(light);
    }

    private void addWrite(long nowNanos) {
        queue.addOrRefuse(new PendingWrite(new TestRequest(1).toRow(Principal.OPERATOR), 0, 0, nowNanos), nowNanos);
    }

    @Test
    void admitsEqualWeightsOfParticipantsWhoseWritesDifferInWeight() {
        IntStream.range(0, 10).forEach(_ -> addWrite(1, 100));
        IntStream.range(0, 1_000).forEach(_ -> addWrite(2, 1));

        assertThat(admitWeight(2, 303)).isBetween(300, 301);
    }

    @Test
    void keepsTheChargeOfAParticipantThatQueuesOneHeavyWriteAtATime() {
        IntStream.range(0, 1_000).forEach(_ -> addWrite(2, 1));
        addWrite(1, 100);
        assertThat(admitWeight(1, 2)).isEqualTo(100);

        queue.expireWrites(0);
        addWrite(1, 100);

        assertThat(admitWeight(1, 90)).isZero();
    }

    @Test
    void givesNoCreditForTheTimeInWhichAParticipantQueuedNothing() {
        IntStream.range(0, 1_000).forEach(_ -> addWrite(1, 1));
        admitWeight(1, 500);
        IntStream.range(0, 1_000).forEach(_ -> addWrite(2, 1));

        assertThat(admitWeight(1, 100)).isBetween(49, 51);
    }

    /** Admits {@code writeCount} writes, and returns the weight of those of {@code participantId}. */
    private int admitWeight(int participantId, int writeCount) {
        return IntStream.range(0, writeCount)
                .mapToObj(_ -> queue.admitWrite(0))
                .filter(pending -> pending.write.getParticipantId() == participantId)
                .mapToInt(pending -> pending.write.getWeight())
                .sum();
    }

    private void addWrite(int participantId, int weight) {
        queue.addOrRefuse(
                new PendingWrite(new TestRequest(1, false, weight).toRow(new Principal(participantId, 1)), 0, 0, 0), 0);
    }
}
