package io.sagaledger.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class GroupStatusTest {
    private final GroupStatus queued = new GroupStatus(3, 7, 100, true, 50, Health.HEALTHY, 7, 7, 0, false);

    @Test
    void adoptsOnlyTheRenewedOrWithdrawnLeaseOfTheSameLeadership() {
        assertThat(queued.withLeaseOf(createLaterStatus(3, 7, 900)))
                .isEqualTo(new GroupStatus(3, 7, 900, true, 50, Health.HEALTHY, 7, 7, 0, false));
        assertThat(queued.withLeaseOf(createLaterStatus(3, 7, Long.MIN_VALUE)).leaseExpiryNanos())
                .isEqualTo(Long.MIN_VALUE);
        assertThat(queued.withLeaseOf(createLaterStatus(5, 7, 900)).leaseExpiryNanos())
                .isEqualTo(Long.MIN_VALUE);
    }

    private static GroupStatus createLaterStatus(long term, int leaderNode, long leaseExpiryNanos) {
        return new GroupStatus(term, leaderNode, leaseExpiryNanos, true, 80, Health.LAGGING, 31, 30, 0, false);
    }
}
