package io.sagaledger.gateway.operation;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.gateway.GatewayLimits;
import io.sagaledger.gateway.json.ApiException;
import io.sagaledger.gateway.operation.ParticipantQueue.Outcome;
import io.sagaledger.gateway.operation.ParticipantQueue.Source;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.WorkClass;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ParticipantQueueTest {
    private static final Principal FIRST_BANK = new Principal(1, 1);
    private static final Principal SECOND_BANK = new Principal(2, 2);

    @Test
    void admitsInteractiveWorkAheadOfFilesAndDecisionsAheadOfBoth() {
        var queues = new ParticipantQueues(GatewayLimits.DEFAULT, () -> 0);
        ParticipantQueue queue = queues.getQueue(FIRST_BANK);
        queue.setStreamsWaiting(true);
        queue.setRate(1_000.0 * ParticipantQueue.WRITE_COST);

        assertThat(admitUntil(Outcome.DELAYED, queue, WorkClass.NEW_WRITE, Source.FILE))
                .isEqualTo(1);
        assertThat(admitUntil(Outcome.DELAYED, queue, WorkClass.NEW_WRITE, Source.STREAM))
                .isEqualTo(100);
        queue.setStreamsWaiting(false);
        assertThat(admitUntil(Outcome.DELAYED, queue, WorkClass.NEW_WRITE, Source.FILE))
                .isZero();
        assertThat(admitUntil(Outcome.REFUSED, queue, WorkClass.NEW_WRITE, Source.STREAM))
                .isZero();
        assertThat(admitUntil(Outcome.REFUSED, queue, WorkClass.NEW_WRITE, Source.SINGLE_REQUEST))
                .isZero();
        assertThat(admitUntil(Outcome.REFUSED, queue, WorkClass.DECISION, Source.STREAM))
                .isEqualTo(200);
    }

    @Test
    void admitsSmallBatchesAheadOfFilesWithoutRefusingSingleRequests() {
        ParticipantQueue queue = new ParticipantQueues(GatewayLimits.DEFAULT, () -> 0).getQueue(FIRST_BANK);
        queue.setRate(1_000.0 * ParticipantQueue.WRITE_COST);

        assertThat(admitUntil(Outcome.DELAYED, queue, WorkClass.NEW_WRITE, Source.FILE))
                .isEqualTo(1);
        assertThat(admitUntil(Outcome.DELAYED, queue, WorkClass.NEW_WRITE, Source.SMALL_BATCH))
                .isEqualTo(50);
        assertThat(admitUntil(Outcome.REFUSED, queue, WorkClass.NEW_WRITE, Source.SINGLE_REQUEST))
                .isEqualTo(50);
        assertThat(admitUntil(Outcome.DELAYED, queue, WorkClass.DECISION, Source.SMALL_BATCH))
                .isEqualTo(200);
    }

    @Test
    void admitsOneVerdictPerDeliveredRequestBeyondTheShareWithoutChargingIt() {
        ParticipantQueue queue = new ParticipantQueues(GatewayLimits.DEFAULT, () -> 0).getQueue(FIRST_BANK);
        queue.setRate(1_000.0 * ParticipantQueue.WRITE_COST);
        admitUntil(Outcome.REFUSED, queue, WorkClass.DECISION, Source.STREAM);
        queue.takeUsedCost();

        queue.expectVerdicts(700);

        assertThat(admitUntil(Outcome.REFUSED, queue, WorkClass.NEW_WRITE, Source.STREAM))
                .isZero();
        assertThat(admitUntil(Outcome.REFUSED, queue, WorkClass.DECISION, Source.STREAM))
                .isEqualTo(700);
        assertThat(queue.takeUsedCost()).isZero();
    }

    @Test
    void admitsTheOperatorsControlRequestsBeyondItsShare() {
        ParticipantQueue queue = new ParticipantQueues(GatewayLimits.DEFAULT, () -> 0).getQueue(Principal.OPERATOR);
        queue.setRate(1);
        queue.chargeRead();

        assertThat(queue.admitOperation(WorkClass.READ, 0, Source.SINGLE_REQUEST))
                .isEqualTo(Outcome.REFUSED);
        assertThat(queue.admitOperation(WorkClass.CONTROL_WRITE, 0, Source.SINGLE_REQUEST))
                .isEqualTo(Outcome.ADMITTED);
    }

    @Test
    void leavesOutstandingCapacityForOtherParticipants() {
        var queues = new ParticipantQueues(new GatewayLimits(1, 1, 1, 1, 100, 1_000), () -> 0);

        assertThat(acquireUntilRefused(queues, FIRST_BANK, 0)).isEqualTo(50);
        assertThat(acquireUntilRefused(queues, new Principal(1, 3), 0)).isZero();
        assertThat(acquireUntilRefused(queues, SECOND_BANK, 0)).isEqualTo(25);
    }

    @Test
    void limitsTheRateOfEachParticipantButNotOfTheOperator() {
        var queues = new ParticipantQueues(new GatewayLimits(1, 1, 1, 1, 10_000, 100), () -> 0);

        assertThat(acquireUntilRefused(queues, FIRST_BANK, 0)).isEqualTo(100);
        assertThat(acquireUntilRefused(queues, SECOND_BANK, 0)).isEqualTo(100);
        assertThat(acquireUntilRefused(queues, FIRST_BANK, TimeUnit.MILLISECONDS.toNanos(250)))
                .isEqualTo(25);
        assertThat(acquireUntilRefused(queues, FIRST_BANK, TimeUnit.HOURS.toNanos(1)))
                .isEqualTo(100);
        assertThat(acquireUntilRefused(queues, Principal.OPERATOR, 0)).isGreaterThan(1_000);
    }

    @Test
    void chargesPagesByTheirCpuTimeAndSpacesReplaysByIt() {
        var queues = new ParticipantQueues(GatewayLimits.DEFAULT, () -> 0);
        ParticipantQueue queue = queues.getQueue(FIRST_BANK);
        queue.chargePage(256, 40_000);
        long cheapCost = queue.takeUsedCost();
        queue.chargePage(256, 600_000);
        assertThat(queue.takeUsedCost() - cheapCost).isEqualTo(14_000);

        for (int count = 0; count < 100; count++) {
            queue.chargePage(1, 3_000);
            queue.chargePage(256, 600_000);
        }
        assertThat(queue.reserveReplayPage()).isZero();
        assertThat(queue.reserveReplayPage()).isBetween(1_900_000L, 2_000_000L);
        assertThat(queue.reserveReplayPage()).isBetween(3_800_000L, 4_000_000L);
        assertThat(queues.getQueue(SECOND_BANK).reserveReplayPage()).isZero();
    }

    private static int admitUntil(Outcome expected, ParticipantQueue queue, WorkClass workClass, Source source) {
        for (int admittedCount = 0; ; admittedCount++) {
            Outcome outcome = queue.admitOperation(workClass, 0, source);
            if (outcome != Outcome.ADMITTED) {
                assertThat(outcome).isEqualTo(expected);
                return admittedCount;
            }
        }
    }

    private static int acquireUntilRefused(ParticipantQueues queues, Principal principal, long nowNanos) {
        for (int admittedCount = 0; ; admittedCount++) {
            try {
                queues.getQueue(principal).acquireOperation(nowNanos, false);
            } catch (ApiException refusal) {
                assertThat(refusal.getStatus()).isEqualTo(429);
                return admittedCount;
            }
        }
    }
}
