package io.sagaledger.bench.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.bench.metrics.RunClock;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ResumptionTrackerTest {
    private final ResumptionTracker tracker = new ResumptionTracker(new RunClock(0, 0));

    @Test
    void timesInterruptedSagasFromTheRestartAndFromTheMajority() {
        reportStatus(900, 5, 1, 0);
        tracker.onFault(Fault.parseFault("1:power-off:s1,s2,s3,s4,s5"), MILLISECONDS.toNanos(1_000));
        tracker.onFault(Fault.parseFault("4:restart:s1,s3,s4,s5"), MILLISECONDS.toNanos(4_000));
        reportStatus(6_000, 2, 1, 0);
        reportStatus(9_000, 3, 1, 0);
        reportStatus(11_000, 4, 2, 400);
        assertThat(tracker.getResumptions()).containsExactly(new Resumption(4.0, 5_000, null, null));

        reportStatus(12_000, 4, 2, 0);
        reportStatus(13_000, 4, 2, 0);

        assertThat(tracker.getResumptions()).containsExactly(new Resumption(4.0, 5_000, 8_000L, 3_000L));
    }

    @Test
    void ignoresARestartBesideAMajority() {
        reportStatus(900, 4, 1, 0);
        tracker.onFault(Fault.parseFault("1:restart:s5"), MILLISECONDS.toNanos(1_000));
        reportStatus(1_100, 4, 1, 0);
        reportStatus(9_000, 5, 2, 0);

        assertThat(tracker.getResumptions()).isEmpty();
    }

    private void reportStatus(long millis, int reachableSiteCount, long epoch, long inherited) {
        List<ClusterStatus.Member> nodes = IntStream.rangeClosed(1, 5)
                .mapToObj(site -> new ClusterStatus.Member("s" + site, site <= reachableSiteCount))
                .toList();
        var shard = new ClusterStatus.Shard(0, "s1n1", "s1", epoch, false, 500, 0, inherited, 0, 0);
        tracker.onStatus(new ClusterStatus("s1", true, List.of(), nodes, List.of(shard)), MILLISECONDS.toNanos(millis));
    }
}
