package io.sagaledger.gateway.operation;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.gateway.GatewayLimits;
import io.sagaledger.gateway.json.ApiException;
import io.sagaledger.replica.machine.Principal;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class AdmissionTest {
    private static final Principal FIRST_BANK = new Principal(1, 1);
    private static final Principal SECOND_BANK = new Principal(2, 2);

    @Test
    void leavesOutstandingCapacityForOtherParticipants() {
        Admission admission = new Admission(new GatewayLimits(1, 1, 1, 1, 100, 1_000));

        assertThat(acquireUntilRefused(admission, FIRST_BANK, 0)).isEqualTo(50);
        assertThat(acquireUntilRefused(admission, new Principal(1, 3), 0)).isZero();
        assertThat(acquireUntilRefused(admission, SECOND_BANK, 0)).isEqualTo(25);
    }

    @Test
    void limitsTheRateOfEachParticipantButNotOfTheOperator() {
        Admission admission = new Admission(new GatewayLimits(1, 1, 1, 1, 10_000, 100));

        assertThat(acquireUntilRefused(admission, FIRST_BANK, 0)).isEqualTo(100);
        assertThat(acquireUntilRefused(admission, SECOND_BANK, 0)).isEqualTo(100);
        assertThat(acquireUntilRefused(admission, FIRST_BANK, TimeUnit.MILLISECONDS.toNanos(250)))
                .isEqualTo(25);
        assertThat(acquireUntilRefused(admission, FIRST_BANK, TimeUnit.HOURS.toNanos(1)))
                .isEqualTo(100);
        assertThat(acquireUntilRefused(admission, Principal.OPERATOR, 0)).isGreaterThan(1_000);
    }

    private static int acquireUntilRefused(Admission admission, Principal principal, long nowNanos) {
        for (int admittedCount = 0; ; admittedCount++) {
            try {
                admission.getQuota(principal).acquireOperation(nowNanos);
            } catch (ApiException refusal) {
                assertThat(refusal.getStatus()).isEqualTo(429);
                return admittedCount;
            }
        }
    }
}
