package io.sagaledger.server.health;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StartupGateTest {
    private final StartupGate gate = new StartupGate();

    @Test
    void opensWhenTheClusterHasResumedAndStaysOpen() {
        gate.recordSample(true, false, 0);
        assertThat(gate.isOpen()).isFalse();

        gate.recordSample(true, true, 1);
        gate.recordSample(false, false, 2);

        assertThat(gate.isOpen()).isTrue();
    }

    @Test
    void countsItsTimeoutFromTheFirstAvailableShard() {
        long availableNanos = 3 * StartupGate.MAX_WAIT_NANOS;
        gate.recordSample(false, false, 0);
        gate.recordSample(true, false, availableNanos);
        gate.recordSample(true, false, availableNanos + StartupGate.MAX_WAIT_NANOS - 1);
        assertThat(gate.isOpen()).isFalse();

        gate.recordSample(true, false, availableNanos + StartupGate.MAX_WAIT_NANOS);

        assertThat(gate.isOpen()).isTrue();
    }
}
