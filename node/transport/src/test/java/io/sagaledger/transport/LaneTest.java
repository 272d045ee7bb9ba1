package io.sagaledger.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.transport.session.SessionLimits;
import org.junit.jupiter.api.Test;

class LaneTest {
    @Test
    void hasAQueueInASessionForEachCode() {
        assertThat(Lane.values())
                .allMatch(lane -> lane.getCode() < SessionLimits.LANE_COUNT)
                .allMatch(lane -> Lane.fromCode(lane.getCode()) == lane);
    }
}
