package io.sagaledger.consensus;

import static io.sagaledger.consensus.NodeIds.SITE_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Elections, leases and balance. All durations are simulated, so they do not depend on the host. */
class FailoverTest {
    private static final int GROUP_COUNT = 20;

    private static boolean isInFirstTerm(TestCluster cluster) {
        return cluster.nodes.stream()
                .flatMap(node -> node.statuses.values().stream())
                .allMatch(status -> status.term() == 1);
    }

    private static long awaitOwnersOtherThan(TestCluster cluster, int id) {
        return cluster.runUntil(() -> cluster.holdsForAllGroups(
                group -> cluster.findOwner(group) != id && cluster.findOwner(group) != NodeIds.NONE));
    }

    @Test
    void startsBalancedWhenProcessesStartAtDifferentTimes() {
        var cluster = new TestCluster(1, GROUP_COUNT);
        for (TestNode node : cluster.getMemberNodes(0)) {
            node.startProcess();
            cluster.runFor(500);
        }
        cluster.runUntil(cluster::isBalanced);

        assertThat(isInFirstTerm(cluster)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void dividesGroupsOfFailedSiteAmongAllSurvivors(int site) {
        var cluster = TestCluster.startBalanced(site, GROUP_COUNT);
        cluster.startLoad(10, 3_000);
        cluster.runFor(500);

        cluster.isolateNodes(site);
        long takeoverMillis = awaitOwnersOtherThan(cluster, site);

        assertThat(takeoverMillis).isLessThan(1_000);
        for (int id = 0; id < SITE_COUNT; id++) {
            assertThat(cluster.countOwnedGroups(id)).isEqualTo(id == site ? 0 : 5);
        }
        assertThat(cluster.getNode(site).statuses.values()).noneMatch(GroupStatus::hasQuorum);
    }

    /** A steady node runs its replicas' timers less often. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsLeasesAheadOfPauseWhileSteady(boolean loaded) {
        var cluster = TestCluster.startBalanced(1, SITE_COUNT);
        if (loaded) {
            cluster.startLoad(10, 5_000);
        }
        cluster.runFor(2_000);

        long minRemainingNanos = Long.MAX_VALUE;
        for (int elapsedMillis = 0; elapsedMillis < 2_000; elapsedMillis++) {
            cluster.runFor(1);
            for (int group = 0; group < SITE_COUNT; group++) {
                TestNode owner = cluster.getNode(cluster.findOwner(group));
                minRemainingNanos = Math.min(
                        minRemainingNanos, owner.statuses.get(group).leaseExpiryNanos() - owner.getMonotonicNanos());
            }
        }

        assertThat(minRemainingNanos).isGreaterThan(200 * Timeouts.MILLISECOND_NANOS);
    }

    @Test
    void returnsGroupsOneAtATimeAfterRestart() {
        var cluster = TestCluster.startBalanced(2, GROUP_COUNT);
        cluster.startLoad(20, 20_000);
        cluster.getNode(0).crashProcess();
        cluster.runFor(3_000);

        cluster.getNode(0).startProcess();
        cluster.runUntil(() -> cluster.countOwnedGroups(0) > 0);
        cluster.runFor(300);

        assertThat(cluster.countOwnedGroups(0)).isEqualTo(1);
        cluster.runUntil(cluster::isBalanced);
    }

    @Test
    void requestsNoGroupWhileDeferredButForAtMostTwoMinutes() {
        var cluster = TestCluster.startBalanced(2, 1);
        TestNode preferred = cluster.getNode(0);
        preferred.crashProcess();
        awaitOwnersOtherThan(cluster, 0);
        preferred.startProcess();

        deferRequestsFor(cluster, preferred, 119_000);
        assertThat(cluster.countOwnedGroups(0)).isZero();

        deferRequestsFor(cluster, preferred, 5_000);
        assertThat(cluster.countOwnedGroups(0)).isOne();
    }

    private static void deferRequestsFor(TestCluster cluster, TestNode node, long durationMillis) {
        for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 200) {
            node.consensus.deferLeadershipRequests();
            cluster.runFor(200);
        }
    }

    @Test
    void keepsLeadersDuringShortPausesAndSlowSyncs() {
        var cluster = TestCluster.startBalanced(3, 5);
        cluster.startLoad(20, 60_000);
        for (int step = 0; step < 240; step++) {
            for (TestNode node : cluster.getMemberNodes(0)) {
                if (cluster.random.nextInt(3) == 0) {
                    node.pausedUntilMillis = cluster.nowMillis + 200;
                }
                if (step % 8 == 0 && cluster.random.nextBoolean()) {
                    node.diskStalledUntilMillis = cluster.nowMillis + 1_000;
                }
            }
            cluster.runFor(250);
        }

        assertThat(isInFirstTerm(cluster)).isTrue();
    }

    @Test
    void electsLeaderWhenEverySyncTakesOneSecond() {
        var cluster = TestCluster.startBalanced(4, 1);
        cluster.nodes.forEach(node -> node.syncDelayMillis = 1_000);

        cluster.getNode(0).crashProcess();

        cluster.commitEntries(0, 1);
    }

    @Test
    void movesLeadershipAwayFromStalledDisk() {
        var cluster = TestCluster.startBalanced(5, 1);
        cluster.startLoad(20, 10_000);

        cluster.getNode(0).diskStalledUntilMillis = cluster.nowMillis + 60_000;

        assertThat(awaitOwnersOtherThan(cluster, 0)).isLessThan(3_000);
    }

    @Test
    void movesLeadershipAwayFromLaggingApplyAndBackAfterItCatchesUp() {
        var cluster = TestCluster.startBalanced(5, 1);
        cluster.startLoad(20, 20_000);

        cluster.getNode(0).applyPaused = true;
        assertThat(awaitOwnersOtherThan(cluster, 0)).isBetween(750L, 1_500L);

        cluster.getNode(0).applyPaused = false;
        cluster.runUntil(() -> cluster.findOwner(0) == 0);
    }

    @Test
    void movesLeadershipOfTheOnlyLaggingGroupOfANodeAfterTwoSeconds() {
        var cluster = TestCluster.startBalanced(5, 5);
        cluster.startLoad(20, 20_000);

        cluster.getNode(0).applyDelayMillis = group -> group == 0 ? 20_000 : 0;
        assertThat(awaitOwnersOtherThan(cluster, 0)).isBetween(2_500L, 3_500L);

        cluster.getNode(0).applyDelayMillis = _ -> 0;
        cluster.runUntil(() -> cluster.findOwner(0) == 0);
    }

    @Test
    void replacesLeaderThatSendsButCannotReceive() {
        var cluster = TestCluster.startBalanced(6, 1);

        IntStream.range(1, SITE_COUNT).forEach(site -> cluster.blockDirection(site, 0));

        assertThat(awaitOwnersOtherThan(cluster, 0)).isLessThan(2_000);
    }

    @Test
    void ignoresFollowerThatSendsButCannotReceive() {
        var cluster = TestCluster.startBalanced(7, 1);

        IntStream.range(0, SITE_COUNT).forEach(site -> cluster.blockDirection(site, 1));
        cluster.runFor(10_000);
        cluster.healNetwork();
        cluster.runFor(3_000);

        assertThat(isInFirstTerm(cluster)).isTrue();
    }

    @Test
    void electsTheOnlySiteThatReachesTheOthers() {
        var cluster = TestCluster.startBalanced(8, 1);
        for (int first = 0; first < 4; first++) {
            for (int second = 0; second < first; second++) {
                cluster.cutLink(first, second);
            }
        }

        cluster.runUntil(() -> cluster.findOwner(0) == 4);
        cluster.commitEntries(0, 3);
        cluster.runUntil(cluster::isConverged);
    }

    @Test
    void movesLeadershipOnceToBridgeSiteSoThatAllSitesStayCurrent() {
        var cluster = TestCluster.startBalanced(9, 1);

        cluster.cutLink(0, 1);
        cluster.runFor(15_000);
        cluster.commitEntries(0, 3);
        cluster.runUntil(cluster::isConverged);

        assertThat(cluster.getNode(2).statuses.get(0).term()).isEqualTo(2);
    }

    @Test
    void drainsSiteAndRebalancesAfterwards() {
        var cluster = TestCluster.startBalanced(10, GROUP_COUNT);
        cluster.startLoad(20, 10_000);

        cluster.getMemberNodes(0).forEach(node -> node.consensus.setDrained(Set.of(0)));
        assertThat(awaitOwnersOtherThan(cluster, 0)).isLessThan(500);
        cluster.runFor(3_000);
        assertThat(cluster.countOwnedGroups(0)).isZero();

        cluster.getMemberNodes(0).forEach(node -> node.consensus.setDrained(Set.of()));
        cluster.runUntil(cluster::isBalanced);
    }

    @Test
    void skipsSuccessorWhoseApplyLagsAndBoundsItsMemory() {
        var cluster = TestCluster.startBalanced(11, 1);
        TestNode successor = cluster.getNode(1);
        successor.applyPaused = true;
        IntStream.range(0, 60).forEach(_ -> cluster.commitEntries(0, 50));
        assertThat(successor.delivered.get(0).index()).isLessThan(50);
        assertThat(successor.consensus.getMetrics().getFirst().logBytes()).isLessThan(100_000);

        cluster.getNode(0).crashProcess();
        awaitOwnersOtherThan(cluster, 0);
        cluster.runFor(3_000);
        assertThat(cluster.findOwner(0)).isEqualTo(2);

        successor.applyPaused = false;
        cluster.runUntil(() -> cluster.findOwner(0) == 1);
    }

    @Test
    void sendsTheSameIdleTrafficForAnyGroupCount() {
        // The margin covers one more byte in each of a heartbeat's two summary versions.
        assertThat(measureIdleBytes(60)).isLessThan(measureIdleBytes(1) * 11 / 10);
    }

    private static long measureIdleBytes(int groupCount) {
        var cluster = TestCluster.startBalanced(12, groupCount);
        cluster.runFor(1_000);
        cluster.sentBytes = 0;
        cluster.runFor(1_000);
        return cluster.sentBytes;
    }

    @ParameterizedTest
    @ValueSource(longs = {-3_600_000, 3_600_000})
    void takesLogTimeFromMedianWhenLeaderClockIsWrong(long errorMillis) {
        var cluster = new TestCluster(13, 1);
        cluster.getNode(0).wallClockErrorMillis = errorMillis;
        cluster.getMemberNodes(0).forEach(TestNode::startProcess);

        cluster.commitEntries(0, 1);

        assertThat(cluster.getWallMillis() - cluster.getNode(0).delivered.get(0).timeMillis())
                .isBetween(0L, 200L);
    }
}
