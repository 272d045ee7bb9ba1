package io.sagaledger.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LinkPacerTest {
    private final LinkPacer pacer = new LinkPacer();

    @Test
    void exceedsTheRateOfNewEntriesOnABusyLink() {
        pacer.onTick(LinkPacer.BUSY_BACKLOG_NANOS + 1, Long.MAX_VALUE);
        assertThat(pacer.getCatchUpBytes(false)).isZero();
        pacer.recordNewEntry(1_000);
        assertThat(pacer.getCatchUpBytes(false)).isEqualTo(1_250);
    }

    @Test
    void pausesOnACongestedLinkUnlessTheGroupLacksAMajority() {
        pacer.onTick(LinkPacer.CONGESTED_BACKLOG_NANOS + 1, Long.MAX_VALUE);
        pacer.recordNewEntry(1_000);
        assertThat(pacer.getCatchUpBytes(false)).isZero();
        assertThat(pacer.getCatchUpBytes(true)).isPositive();
    }

    @Test
    void usesOnlyTheNodesSpareBandwidthUnlessTheGroupLacksAMajority() {
        pacer.onTick(0, 2_000_000);
        assertThat(pacer.getCatchUpBytes(false)).isEqualTo(20_000);
        assertThat(pacer.getCatchUpBytes(true)).isEqualTo(120_000);
    }
}
