package io.sagaledger.replica.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.RequestRow;
import io.sagaledger.replica.machine.RequestSource;
import io.sagaledger.replica.machine.WorkClass;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A request's sink is its participant, and its call id is its arrival time. */
class FairQueueTest {
    private static final long SECOND = 1_000_000_000L;

    private record Address(int participantId, long arrivalNanos) {}

    private final List<Address> refused = new ArrayList<>();
    private final List<Address> admitted = new ArrayList<>();
    private final List<RequestRow> admittedRows = new ArrayList<>();
    private final FairQueue queue = new FairQueue(new FairQueue.Handler() {
        @Override
        public void onAdmitted(RequestRow request, int sink, long callId, SenderLoad sender) {
            admitted.add(new Address(sink, callId));
            admittedRows.add(request.copy());
        }

        @Override
        public void onRefused(int sink, long callId) {
            refused.add(new Address(sink, callId));
        }
    });

    private long surgeLimit = Long.MAX_VALUE;
    private long nowNanos;

    @Test
    void refusesOnArrivalAfterLongWaitAndKeepsTheQueuedWrites() {
        addWriteAt(0);
        addWriteAt(2 * SECOND);
        assertThat(refused).isEmpty();

        addWriteAt(4 * SECOND);

        assertThat(refused).containsExactly(new Address(1, 4 * SECOND));
        assertThat(queue.size()).isEqualTo(2);
    }

    @Test
    void toleratesNoBurstUntilTheOverloadHasEnded() {
        addWriteAt(0);
        addWriteAt(4 * SECOND);
        queue.admitRequest(4 * SECOND);
        addWriteAt(5 * SECOND);
        addWriteAt(6 * SECOND);
        assertThat(queue.size()).isOne();

        queue.admitRequest(6 * SECOND);
        addWriteAt(11 * SECOND);
        addWriteAt(12 * SECOND);
        assertThat(queue.size()).isEqualTo(2);
    }

    @Test
    void refusesWriteThatIsNeverAdmitted() {
        addWriteAt(0);
        addWriteAt(2 * SECOND);

        queue.expireRequests(11 * SECOND);
        queue.admitRequest(11 * SECOND);

        assertThat(refused).containsExactly(new Address(1, 0));
        assertThat(admitted).containsExactly(new Address(1, 2 * SECOND));
    }

    @Test
    void refusesTheStaleBacklogOfAnOverloadedFlowGradually() {
        queue.setStandingLimit(100);
        addWrites(1, 1_000, 1);
        addWrites(2, 1, 1);
        addWriteAt(4 * SECOND);

        queue.expireRequests(nowNanos);
        assertThat(refused).hasSizeBetween(100, 102);
        for (int scan = 1; scan <= 10; scan++) {
            queue.expireRequests(nowNanos + scan * SECOND / 10);
        }

        assertThat(refused).hasSize(1_001).allMatch(address -> address.participantId() == 1);
    }

    @Test
    void neitherDelaysNorRefusesAParticipantBehindAnothersBacklog() {
        addWrites(1, 100, 1);
        addWriteAt(4 * SECOND);

        addWrites(7, 1, 1);

        assertThat(refused).hasSize(1);
        assertThat(admitWeight(7, 2)).isOne();
    }

    @Test
    void takesABurstOfAnySizeAndThenRefusesTheLongestFlowsFirst() {
        queue.setStandingLimit(100);
        surgeLimit = 1_000;
        addWrites(1, 5_000, 1);
        addWrites(2, 4_000, 1);
        addWrites(3, 1_000, 1);
        assertThat(refused).isEmpty();

        nowNanos = SECOND / 5;
        List.of(1, 2, 3, 4).forEach(participantId -> addWrites(participantId, 1, 1));

        assertThat(refused).extracting(Address::participantId).containsExactly(1, 2);
    }

    @Test
    void boundsTheBacklogOfParticipantsWithOneWriteEach() {
        queue.setStandingLimit(10);
        surgeLimit = 100;

        for (int participantId = 1; participantId <= 1_000; participantId++) {
            nowNanos += SECOND / 100;
            addWrites(participantId, 1, 1);
        }

        assertThat(queue.size()).isBetween(100, 112);
    }

    @Test
    void admitsEqualWeightsOfParticipantsWhoseWritesDifferInWeight() {
        addWrites(1, 10, 100);
        addWrites(2, 1_000, 1);

        assertThat(admitWeight(2, 303)).isBetween(300, 301);
    }

    @Test
    void keepsTheChargeOfAParticipantThatQueuesOneHeavyWriteAtATime() {
        addWrites(2, 1_000, 1);
        addWrites(1, 1, 100);
        assertThat(admitWeight(1, 2)).isEqualTo(100);

        queue.expireRequests(0);
        addWrites(1, 1, 100);

        assertThat(admitWeight(1, 90)).isZero();
    }

    @Test
    void givesNoCreditForTheTimeInWhichAParticipantQueuedNothing() {
        addWrites(1, 1_000, 1);
        admitWeight(1, 500);
        addWrites(2, 1_000, 1);

        assertThat(admitWeight(1, 100)).isBetween(49, 51);
    }

    @Test
    void givesDecisionsTwoThirdsHoweverManyParticipantsSendNewWrites() {
        for (int participantId = 1; participantId <= 100; participantId++) {
            addWrites(participantId, 100, 1);
        }
        addRequests(1, 1_000, WorkClass.DECISION, RequestSource.SINGLE_REQUEST, 1);

        assertThat(admitWeight(row -> row.getWorkClass() == WorkClass.DECISION, 300))
                .isBetween(199, 201);
    }

    @Test
    void admitsADecisionBeforeTheRefusedNewWritesOfItsParticipant() {
        addWrites(1, 100, 1);
        addWriteAt(4 * SECOND);

        addRequests(1, 1, WorkClass.DECISION, RequestSource.SINGLE_REQUEST, 1);

        assertThat(refused).hasSize(1);
        assertThat(admitWeight(row -> row.getWorkClass() == WorkClass.DECISION, 1))
                .isOne();
    }

    @ParameterizedTest
    @EnumSource(names = {"FILE", "SMALL_BATCH"})
    void keepsWritesThatCanWaitAndPrefersTheOtherWritesOfTheirParticipant(RequestSource source) {
        queue.setStandingLimit(10);
        surgeLimit = 100;
        addRequests(1, 500, WorkClass.NEW_WRITE, source, 1);
        nowNanos = 4 * SECOND;
        addRequests(1, 500, WorkClass.NEW_WRITE, source, 1);
        addWrites(1, 100, 1);

        assertThat(refused).isEmpty();
        assertThat(admitWeight(row -> row.getSource() == source, 100)).isBetween(19, 21);
    }

    @ParameterizedTest
    @CsvSource({"200,0", "400,1"})
    void keepsTheWritesOfAStreamOnlyWhileItCausesAThirdOfAllRequests(int totalCount, int expectedRefusalCount) {
        addRequests(1, 500, WorkClass.NEW_WRITE, RequestSource.STREAM, 1);
        admitWeight(1, 100);
        for (int count = 0; count < totalCount; count++) {
            queue.countRequest();
        }
        nowNanos = 4 * SECOND;

        addRequests(1, 1, WorkClass.NEW_WRITE, RequestSource.STREAM, 1);

        assertThat(refused).hasSize(expectedRefusalCount);
    }

    @ParameterizedTest
    @CsvSource({
        "STREAM, 29, 0",
        "STREAM, 31, 400",
        "SMALL_BATCH, 29, 0",
        "SMALL_BATCH, 31, 400",
        "FILE, 29, 0",
        "FILE, 31, 400"
    })
    void limitsTheWaitOfAFlowThatAdvancesSlowly(RequestSource source, int waitSeconds, int expectedRefusalCount) {
        addRequests(1, 500, WorkClass.NEW_WRITE, source, 1);
        nowNanos = waitSeconds * SECOND;
        admitWeight(1, 100);

        queue.expireRequests(nowNanos);

        assertThat(refused).hasSize(expectedRefusalCount);
    }

    private int admitWeight(int participantId, int writeCount) {
        return admitWeight(row -> row.getParticipantId() == participantId, writeCount);
    }

    /** Admits {@code writeCount} writes, and returns the weight of those that match {@code filter}. */
    private int admitWeight(Predicate<RequestRow> filter, int writeCount) {
        admittedRows.clear();
        for (int count = 0; count < writeCount; count++) {
            queue.admitRequest(nowNanos);
        }
        return admittedRows.stream()
                .filter(filter)
                .mapToInt(RequestRow::getWeight)
                .sum();
    }

    private void addWriteAt(long timeNanos) {
        nowNanos = timeNanos;
        addWrites(1, 1, 1);
    }

    private void addWrites(int participantId, int count, int weight) {
        addRequests(participantId, count, WorkClass.NEW_WRITE, RequestSource.SINGLE_REQUEST, weight);
    }

    private void addRequests(int participantId, int count, WorkClass workClass, RequestSource source, int weight) {
        RequestRow row = Requests.createRow(new Principal(participantId, 1), workClass, source, weight);
        for (int index = 0; index < count; index++) {
            queue.addRequest(row, participantId, nowNanos, surgeLimit, nowNanos);
        }
    }
}
