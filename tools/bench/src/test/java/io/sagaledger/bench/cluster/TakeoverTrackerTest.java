package io.sagaledger.bench.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.bench.metrics.RunClock;
import java.util.List;
import org.junit.jupiter.api.Test;

class TakeoverTrackerTest {
    private static final long NANOS_PER_MILLISECOND = 1_000_000;

    private final TakeoverTracker tracker = new TakeoverTracker(new RunClock(0, 0));

    @Test
    void timesTakeoverFromInjectedFault() {
        reportStatus(900, "s1", true, createShard("s2", 1, 0, 10));
        tracker.onFault(new Fault(1, "pause", List.of("s2")), 1000 * NANOS_PER_MILLISECOND);
        reportTakeover();

        assertThat(tracker.getTakeovers()).containsExactly(new Takeover("s2", 1.0, false, 1, 500, 400, 1100L, 3000L));
        assertThat(tracker.haveLostSitesReturned()).isFalse();
        reportStatus(5000, "s1", true, createShard("s3", 2, 0, 500));
        assertThat(tracker.haveLostSitesReturned()).isTrue();
    }

    @Test
    void infersExternalFaultFromLastProgressOfCutOffSite() {
        reportStatus(900, "s2", true, createShard("s2", 1, 0, 10));
        reportStatus(1000, "s2", true, createShard("s2", 1, 0, 20));
        reportStatus(1100, "s2", true, createShard("s2", 1, 0, 20));
        reportTakeover();

        assertThat(tracker.getTakeovers()).containsExactly(new Takeover("s2", 0.9, true, 1, 500, 400, 1200L, 3100L));
    }

    @Test
    void ignoresSiteThatOnlyOneOtherSiteCannotReach() {
        reportStatus(900, "s2", true, createShard("s2", 1, 0, 10));
        reportStatus(1000, "s1", false, createShard("s2", 1, 0, 10));

        assertThat(tracker.getTakeovers()).isEmpty();
    }

    private void reportTakeover() {
        reportStatus(1800, "s1", false, createShard(null, 1, 0, 20));
        reportStatus(2100, "s1", false, createShard("s3", 2, 400, 20));
        reportStatus(2200, "s3", false, createShard("s3", 2, 300, 120));
        reportStatus(4000, "s1", false, createShard("s3", 2, 0, 420));
    }

    private void reportStatus(long millis, String reporter, boolean reachesLostSite, ClusterStatus.Shard shard) {
        var status = new ClusterStatus(
                reporter, true, List.of(new ClusterStatus.Site("s2", reachesLostSite)), List.of(), List.of(shard));
        tracker.onStatus(status, millis * NANOS_PER_MILLISECOND, millis * NANOS_PER_MILLISECOND);
    }

    private static ClusterStatus.Shard createShard(String owner, long epoch, long inherited, long completed) {
        return new ClusterStatus.Shard(0, "s1n1", owner, epoch, false, 500, 400, inherited, completed, 0);
    }
}
