package io.sagaledger.server.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.consensus.Health;
import org.junit.jupiter.api.Test;

class WatchdogTest {
    private final Watchdog watchdog = new Watchdog();

    @Test
    void reportsThreadOnlyWhileItMakesNoProgress() {
        Runnable recordCycle = watchdog.addThread("worker-0");
        for (int cycle = 0; cycle < 3; cycle++) {
            recordCycle.run();
            for (int poll = 0; poll < Watchdog.STALL_POLL_COUNT; poll++) {
                assertThat(watchdog.pollComponents()).isEqualTo(Health.HEALTHY);
            }
        }
        assertThat(watchdog.pollComponents()).isEqualTo(Health.THREAD_STALLED);

        watchdog.addCondition("log", Health.LOG_STALLED, () -> true);
        assertThat(watchdog.pollComponents()).isEqualTo(Health.THREAD_STALLED);
        recordCycle.run();
        assertThat(watchdog.pollComponents()).isEqualTo(Health.LOG_STALLED);
    }
}
