package io.sagaledger.checker.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.checker.history.BankPresence;
import org.junit.jupiter.api.Test;

class PresenceTrackerTest {
    private final PresenceTracker tracker = new PresenceTracker("s1", 0);

    @Test
    void provesAPresenceOnceTheStreamHasOutlastedAnAcknowledgement() {
        assertThat(tracker.recordRead(200_000)).isNull();
        tracker.recordAcknowledgement(250_000, 300_000);

        assertThat(tracker.recordRead(400_000)).isEqualTo(new BankPresence("s1", 250_000, 300_000));
        assertThat(tracker.recordRead(600_000)).isNull();
    }

    @Test
    void provesNothingDuringAStallOrWhileItsBacklogIsRead() {
        tracker.recordAcknowledgement(5_000_000, 5_010_000);
        assertThat(tracker.recordRead(5_020_000)).isNull();

        tracker.recordAcknowledgement(5_030_000, 5_040_000);
        assertThat(tracker.recordRead(5_050_000)).isNull();
    }

    @Test
    void provesNothingByASlowAcknowledgement() {
        tracker.recordRead(400_000);
        tracker.recordAcknowledgement(0, 700_000);

        assertThat(tracker.recordRead(800_000)).isNull();
    }
}
