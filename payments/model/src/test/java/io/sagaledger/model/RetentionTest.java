package io.sagaledger.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class RetentionTest {
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
    private static final long CUT_MILLIS = 1000 * DAY_MILLIS;
    private static final long RESTORE_MILLIS = 1100 * DAY_MILLIS;

    private final Retention restored = Retention.createDefault(48).continueAfterRestore(CUT_MILLIS, RESTORE_MILLIS);

    @Test
    void keepsExactlyTheUnexpiredKeysOfTheBackupForOnePeriod() {
        assertThat(restored.getKeyCutoffMillis(RESTORE_MILLIS)).isEqualTo(CUT_MILLIS - 2 * DAY_MILLIS);
        assertThat(restored.getKeyCutoffMillis(RESTORE_MILLIS + 2 * DAY_MILLIS)).isEqualTo(CUT_MILLIS - 2 * DAY_MILLIS);
        assertThat(restored.getKeyCutoffMillis(RESTORE_MILLIS + 3 * DAY_MILLIS)).isEqualTo(RESTORE_MILLIS + DAY_MILLIS);
    }

    @Test
    void deletesNoHistoryForOnePeriod() {
        assertThat(restored.getHistoryCutoffMillis(RESTORE_MILLIS + 2 * DAY_MILLIS))
                .isEqualTo(Long.MIN_VALUE);
        assertThat(restored.getHistoryCutoffMillis(RESTORE_MILLIS + 3 * DAY_MILLIS))
                .isEqualTo(RESTORE_MILLIS + DAY_MILLIS);
    }

    @Test
    void keepsKeysOfFirstBackupWhenRestoredClusterIsBackedUpAtOnce() {
        Retention second = restored.continueAfterRestore(RESTORE_MILLIS + DAY_MILLIS, 2 * RESTORE_MILLIS);

        assertThat(second.getKeyCutoffMillis(2 * RESTORE_MILLIS)).isEqualTo(CUT_MILLIS - 2 * DAY_MILLIS);
    }
}
