package io.sagaledger.server.timing;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.consensus.LogEntry;
import io.sagaledger.consensus.NodeIds;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PhaseTimingTest {
    private static final long MILLISECOND = 1_000_000;
    private static final int SITE = 0;

    @SuppressWarnings("ArrayRecordComponent")
    private record SentFrame(int node, int address, byte[] payload) {}

    private final PhaseTimes phases = new PhaseTimes();
    private long nowNanos;
    private long cycleStartNanos;
    private final EntryTimer entries =
            new EntryTimer(phases, SITE, 2, () -> nowNanos, () -> nowNanos / MILLISECOND, _ -> cycleStartNanos);

    @Test
    void countsDurationInBucketOfItsInclusiveUpperBound() {
        long[] bounds = PhaseTimes.getBoundsNanos();
        LongStream.of(-5, bounds[0], bounds[0] + 1, bounds[bounds.length - 1] + 1)
                .forEach(nanos -> phases.recordDuration(Phase.APPLY, nanos));

        assertThat(bounds).isSorted();
        assertThat(phases.getBucketCounts(Phase.APPLY)).startsWith(2, 1, 0).endsWith(0, 1);
        assertThat(phases.getBucketCounts(Phase.RESPONSE)).containsOnly(0);
    }

    @Test
    void timesEntryFromCycleThatDeferredItUntilItsOwnCommit() {
        byte[] payload = {1};
        cycleStartNanos = 10 * MILLISECOND;
        entries.recordDeferral(1);
        cycleStartNanos = 14 * MILLISECOND;
        entries.recordDeferral(1);
        nowNanos = 15 * MILLISECOND;
        entries.recordProposal(1, payload);
        nowNanos = 40 * MILLISECOND;
        entries.recordCommit(1, new LogEntry(1, 1, 0, SITE, new byte[] {1}));
        nowNanos = 75 * MILLISECOND;
        entries.recordCommit(1, new LogEntry(1, 2, 15, SITE, payload));

        assertThat(phases.getSumNanos(Phase.ENTRY_WAIT)).isEqualTo(5 * MILLISECOND);
        assertThat(phases.getSumNanos(Phase.OWNER_COMMIT)).isEqualTo(60 * MILLISECOND);
        assertThat(phases.getBucketCounts(Phase.FOLLOWER_COMMIT)).containsOnly(0);
    }

    @Test
    void timesLaterProposalAfterOneWasLost() {
        entries.recordProposal(0, new byte[] {1});
        nowNanos = 11_000 * MILLISECOND;
        byte[] payload = {2};
        entries.recordProposal(0, payload);
        nowNanos += 70 * MILLISECOND;
        entries.recordCommit(0, new LogEntry(2, 1, 0, SITE, payload));

        assertThat(phases.getSumNanos(Phase.OWNER_COMMIT)).isEqualTo(70 * MILLISECOND);
    }

    @Test
    void timesSampleOfFollowersEntries() {
        nowNanos = 90 * MILLISECOND;
        long sampleCount = LongStream.rangeClosed(1, 70)
                .filter(index -> entries.recordCommit(0, new LogEntry(1, index, 10, SITE + 1, new byte[] {1})))
                .count();

        assertThat(sampleCount).isEqualTo(10);
        assertThat(phases.getSumNanos(Phase.FOLLOWER_COMMIT)).isEqualTo(10 * 80 * MILLISECOND);
    }

    @Test
    void timesHopAsHalfOfRoundTripWhateverThePeersClockShows() {
        var local = new HopTimer(phases, SITE, () -> nowNanos);
        var remote = new HopTimer(new PhaseTimes(), 2, () -> nowNanos - 5_000 * MILLISECOND);
        Queue<SentFrame> frames = new ArrayDeque<>();
        HopTimer.Sender sender = (node, address, frame) -> frames.add(new SentFrame(node, address, frame));

        local.sendProbe(1, NodeIds.of(2, 0), 0, sender);
        remote.onFrame(NodeIds.of(SITE, 0), frames.remove().payload(), sender);
        nowNanos += 84 * MILLISECOND;
        SentFrame echo = frames.remove();
        local.onFrame(NodeIds.of(2, 0), echo.payload(), sender);

        assertThat(echo.node()).isEqualTo(NodeIds.of(SITE, 0));
        assertThat(echo.address()).isEqualTo(HopTimer.FIRST_PROBE_ADDRESS + 1);
        assertThat(frames).isEmpty();
        assertThat(phases.getSumNanos(Phase.FORWARD)).isEqualTo(42 * MILLISECOND);
        assertThat(phases.getSumNanos(Phase.CHANNEL_HOP)).isZero();
        assertThat(local.getMinRoundTripNanos()).isEqualTo(Map.of(2, 84 * MILLISECOND));
    }
}
