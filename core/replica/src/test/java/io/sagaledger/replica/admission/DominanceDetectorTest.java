package io.sagaledger.replica.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.replica.machine.WorkClass;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DominanceDetectorTest {
    private static final int LARGE_BANK = 1;
    private static final int PAYMENTS_PER_INTERVAL = 600;
    private static final long INTERVAL_NANOS = 100_000_000;

    private final DominanceDetector detector = new DominanceDetector(0);
    private final Random random = new Random(1);
    private long nowNanos;

    @Test
    void findsNoDominanceInTheBurstyVerdictsOfALargeBank() {
        for (int interval = 0; interval < 100; interval++) {
            // The large bank's 45% of the verdicts arrive in every second interval.
            runInterval(WorkClass.DECISION, interval % 2 * PAYMENTS_PER_INTERVAL * 9 / 10);

            assertThat(detector.isDominant(LARGE_BANK)).isFalse();
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"NEW_WRITE", "DECISION"})
    void findsAFloodWithinTwoIntervals(WorkClass workClass) {
        runInterval(workClass, 0);

        runInterval(workClass, 10 * PAYMENTS_PER_INTERVAL);
        runInterval(workClass, 10 * PAYMENTS_PER_INTERVAL);

        assertThat(detector.isDominant(LARGE_BANK)).isTrue();
    }

    /** The large bank sends 45% of the payments, and {@code extraCount} other writes. Other banks submit 20% of the verdicts. */
    private void runInterval(WorkClass extraClass, int extraCount) {
        for (int index = 0; index < PAYMENTS_PER_INTERVAL; index++) {
            int payer = random.nextInt(100) < 45 ? LARGE_BANK : 2 + random.nextInt(1_000);
            detector.countAppliedWrite(payer, WorkClass.NEW_WRITE);
            if (index % 5 == 0) {
                detector.countAppliedWrite(2 + random.nextInt(1_000), WorkClass.DECISION);
            }
        }
        for (int index = 0; index < extraCount; index++) {
            detector.countAppliedWrite(LARGE_BANK, extraClass);
        }
        nowNanos += INTERVAL_NANOS;
        detector.onTick(nowNanos);
    }
}
