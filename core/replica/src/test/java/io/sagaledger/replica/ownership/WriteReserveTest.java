package io.sagaledger.replica.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WriteReserveTest {
    private final WriteReserve reserve = new WriteReserve();

    @Test
    void admitsOneGroupAboveTheLimitPerIntervalAndParticipant() {
        assertThat(reserve.tryAdmitWrite(1, 200, 0)).isTrue();
        assertThat(reserve.tryAdmitWrite(1, 200, 1)).isFalse();
        assertThat(reserve.tryAdmitWrite(2, 200, 1)).isTrue();
        assertThat(reserve.tryAdmitWrite(1, 200, 100_000_000)).isTrue();
    }
}
