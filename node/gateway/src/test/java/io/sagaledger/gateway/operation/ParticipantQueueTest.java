package io.sagaledger.gateway.operation;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.gateway.GatewayLimits;
import io.sagaledger.gateway.json.ApiException;
import io.sagaledger.replica.machine.Principal;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ParticipantQueueTest {
    private static final Principal FIRST_BANK = new Principal(1, 1);
    private static final Principal SECOND_BANK = new Principal(2, 2);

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
    void spacesReplaysByTheCpuTimeOfTheirPages() {
        var queues = new ParticipantQueues(GatewayLimits.DEFAULT, () -> 0);
        ParticipantQueue queue = queues.getQueue(FIRST_BANK);
        for (int count = 0; count < 100; count++) {
            queue.recordPageTime(3_000);
            queue.recordPageTime(600_000);
        }
        assertThat(queue.reserveReplayPage()).isZero();
        assertThat(queue.reserveReplayPage()).isBetween(1_900_000L, 2_000_000L);
        assertThat(queue.reserveReplayPage()).isBetween(3_800_000L, 4_000_000L);
        assertThat(queues.getQueue(SECOND_BANK).reserveReplayPage()).isZero();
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
