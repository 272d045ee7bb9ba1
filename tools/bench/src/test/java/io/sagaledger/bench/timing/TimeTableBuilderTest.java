package io.sagaledger.bench.timing;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.bench.cluster.Node;
import io.sagaledger.bench.timing.TimeTable.LastNode;
import io.sagaledger.bench.timing.TimeTable.NetworkLimit;
import io.sagaledger.bench.timing.TimeTable.PhaseRow;
import io.sagaledger.bench.timing.TimeTable.Spread;
import io.sagaledger.bench.timing.TimeTable.ThreadRow;
import java.net.URI;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TimeTableBuilderTest {
    private static final int[][] WAN_DELAY_MILLIS = {
        {0, 20, 40, 60, 80}, {20, 0, 30, 50, 70}, {40, 30, 0, 30, 50}, {60, 50, 30, 0, 30}, {80, 70, 50, 30, 0}
    };
    private static final int SLOW_SITE = 3;
    private static final List<Node> NODES = IntStream.range(0, 5)
            .mapToObj(site ->
                    new Node(site, "s%dn1".formatted(site + 1), site, "s" + (site + 1), URI.create("http://localhost")))
            .toList();

    private final List<NodeInterval> intervals = NODES.stream()
            .map(node -> NodeInterval.of(node, 10, createMetrics(node, 1), createMetrics(node, 2)))
            .toList();
    private final TimeTable table = new TimeTableBuilder(intervals).buildTable(100, NODES);

    @Test
    void computesNetworkLimitsFromRoundTrips() {
        assertThat(table.networkLimits())
                .containsExactly(
                        new NetworkLimit("quorum_round_trip", 60, 100),
                        new NetworkLimit("two_commits", 170, 270),
                        new NetworkLimit("three_commits", 250, 350));
    }

    @Test
    void mergesPhasesOfAllNodesAndOmitsThoseWithoutSamples() {
        assertThat(table.phases()).containsExactly(new PhaseRow("apply", 500, 2.4, 1.25, 9.6, new Spread(1, 8, 8)));
    }

    @Test
    void dividesCostsBySagasOfOneReplicaPerShard() {
        ThreadRow row = table.threads().getFirst();

        assertThat(table.sagaCount()).isEqualTo(1000);
        assertThat(row.threadsPerNode()).isEqualTo(2);
        assertThat(row.percentByState()).containsEntry("computing", 20.0).containsEntry("idle", 75.0);
        assertThat(row.cpuUsPerSaga()).isEqualTo(25_000);
        assertThat(row.allocatedBytesPerSaga()).isEqualTo(50_000);
    }

    @Test
    void namesLastNodeAndItsGreatestExcess() {
        assertThat(table.lastNode())
                .isEqualTo(new LastNode("s4n1", 8, 1, "a slower machine: 1.50 cores of steal, against 0.10"));
    }

    @Test
    void listsUnmeasuredNodesAndOmitsLimitsThatNeedThem() {
        TimeTable partial = new TimeTableBuilder(intervals.subList(0, 3)).buildTable(100, NODES);

        assertThat(partial.unmeasuredNodes()).containsExactly("s4n1", "s5n1");
        assertThat(partial.networkLimits()).isEmpty();
        assertThat(partial.lastNode().cause()).isNull();
    }

    @Test
    void excludesNodeThatRestartedOrHasNoTiming() {
        NodeInterval interval = intervals.getFirst();
        MetricValues restarted = interval.end().addValues(MetricValues.parseText("process_start_time_seconds 30.0"));
        MetricValues untimed = MetricValues.parseText("sagaledger_ready 1.0");

        assertThat(interval.isMeasured()).isTrue();
        assertThat(NodeInterval.of(interval.node(), 10, interval.start(), restarted)
                        .isMeasured())
                .isFalse();
        assertThat(NodeInterval.of(interval.node(), 10, untimed, untimed).isMeasured())
                .isFalse();
    }

    /** Returns the metrics after {@code count} equal intervals. */
    private static MetricValues createMetrics(Node node, int count) {
        boolean slow = node.siteIndex() == SLOW_SITE;
        var text = new StringBuilder(String.format(
                Locale.ROOT,
                """
                process_start_time_seconds 1.7E9
                sagaledger_admission_share_writes_per_second +Inf
                # TYPE sagaledger_phase_seconds histogram
                sagaledger_phase_seconds_bucket{phase="apply",le="0.002"} %d
                sagaledger_phase_seconds_bucket{phase="apply",le="0.01"} %d
                sagaledger_phase_seconds_bucket{phase="apply",le="+Inf"} %<d
                sagaledger_phase_seconds_count{phase="apply"} %<d
                sagaledger_phase_seconds_sum{phase="apply"} %f
                sagaledger_phase_seconds_count{phase="response"} 0
                sagaledger_host_steal_seconds_total %d
                sagaledger_sagas_completed_total{shard="0"} %d
                sagaledger_sagas_compensated_total{shard="0"} %d
                sagaledger_thread_seconds_total{kind="cycle",state="computing"} %d
                sagaledger_thread_seconds_total{kind="cycle",state="sending"} %d
                sagaledger_thread_seconds_total{kind="cycle",state="idle"} %d
                sagaledger_thread_allocated_bytes_total{kind="cycle"} %d.0E7
                """,
                slow ? 0 : 100 * count,
                100 * count,
                (slow ? 0.8 : 0.1) * count,
                (slow ? 15 : 1) * count,
                (slow ? 800 : 900) * count,
                100 * count,
                4 * count,
                count,
                15 * count,
                count));
        for (Node peer : NODES) {
            text.append("sagaledger_site_round_trip_seconds{peer_site=\"%s\"} %s\n"
                    .formatted(peer.site(), WAN_DELAY_MILLIS[node.siteIndex()][peer.siteIndex()] / 500.0));
        }
        return MetricValues.parseText(text.toString());
    }
}
