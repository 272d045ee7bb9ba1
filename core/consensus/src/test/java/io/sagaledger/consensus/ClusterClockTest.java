package io.sagaledger.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ClusterClockTest {
    @Test
    void limitsErrorFromRoundTripsThatWereDelayedInOneDirection() {
        var replica = new ScriptedReplica();
        replica.outboundDelayed = true;
        replica.advanceTime(800);

        for (int site = 1; site < NodeIds.SITE_COUNT; site++) {
            replica.receiveAck(site, 0, 0);
        }
        replica.advanceTime(200);

        // Half of the round trip would put log time 400 ms ahead, and expire holds that much early.
        assertThat(replica.clusterTimeOffsetMillis).isBetween(1L, 100L);
    }
}
