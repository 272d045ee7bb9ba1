package io.sagaledger.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A throttled node is stopped for 60% of the time, in pauses far below any timeout. */
class StragglerTest {
    private static final int GROUP_COUNT = 15;

    private final TestCluster cluster = TestCluster.startBalanced(1, GROUP_COUNT);
    private final Set<Integer> throttledNodes = new HashSet<>();

    @BeforeEach
    void startLoad() {
        cluster.startLoad(20, 200_000);
    }

    @Test
    void movesTheGroupsOfAThrottledNodeAndReturnsThemOneAtATime() {
        throttleNodes(40, 27, 1);

        assertThat(cluster.runUntil(() -> isOwnedBy(0, 2, 3, 4))).isBetween(4_500L, 7_000L);
        List<Long> terms = getTerms();
        cluster.runFor(30_000);
        assertThat(getTerms()).isEqualTo(terms);
        assertThat(cluster.getNode(1).consensus.getLocalDelay().straggler()).isTrue();
        assertThat(cluster.getNode(0).statuses.get(0).degradedSiteMask()).isEqualTo(1 << 1);

        throttledNodes.clear();
        assertThat(cluster.runUntil(() -> cluster.countOwnedGroups(1) == 1)).isBetween(10_000L, 14_000L);
        assertThat(cluster.runUntil(() -> cluster.countOwnedGroups(1) == 2)).isGreaterThan(500);
        cluster.runUntil(cluster::isBalanced);
    }

    @Test
    void movesAllGroupsToTheOnlyNodeThatIsNotThrottled() {
        throttleNodes(40, 27, 0, 1, 3, 4);

        assertThat(cluster.runUntil(() -> isOwnedBy(2))).isLessThan(8_500);
    }

    @Test
    void returnsTheGroupsBeforeTheBackoffEndsIfTheyOverloadTheirSuccessor() {
        throttleNodes(40, 27, 0, 1, 3, 4);
        cluster.runUntil(() -> isOwnedBy(2));

        cluster.getNode(2).applyDelayMillis = _ -> 300;

        assertThat(cluster.runUntil(() -> cluster.countOwnedGroups(2) <= 3)).isLessThan(6_000);
    }

    @ParameterizedTest
    @CsvSource({"40, 27", "100, 100", "100, 400", "60, 250", "200, 1000"})
    void movesNoGroupWhileAllNodesAreThrottled(int stoppedMillis, int runningMillis) {
        List<Long> terms = getTerms();
        throttleNodes(stoppedMillis, runningMillis, 0, 1, 2, 3, 4);

        cluster.runFor(60_000);

        assertThat(getTerms()).isEqualTo(terms);
    }

    @ParameterizedTest
    @CsvSource({"5, 3000", "30, 8000"})
    void movesNoGroupWhileNodesTakeTurnsToBeTheSlowest(int commonDelayMillis, int turnMillis) {
        List<Long> terms = getTerms();

        for (int turn = 0; turn < 10; turn++) {
            int slowNode = turn % NodeIds.SITE_COUNT;
            cluster.getMemberNodes(0)
                    .forEach(node -> node.applyDelayMillis = _ -> node.id == slowNode ? 150 : commonDelayMillis);
            cluster.runFor(turnMillis);
        }

        assertThat(getTerms()).isEqualTo(terms);
    }

    @Test
    void movesNoGroupForTheGarbageCollectionsOfOneNode() {
        List<Long> terms = getTerms();
        throttleNodes(100, 1_500, 1);

        cluster.runFor(60_000);

        assertThat(getTerms()).isEqualTo(terms);
    }

    /** The round trip from node 1 to its nearest peer takes 40 ms. */
    @ParameterizedTest
    @CsvSource({"40, false", "150, true"})
    void bypassesAStragglerOnlyIfTheDetourIsFaster(int delayMillis, boolean expectedBypassed) {
        cluster.getNode(1).applyDelayMillis = _ -> delayMillis;

        cluster.runFor(8_000);

        assertThat(cluster.getNode(1).statuses.values()).allSatisfy(status -> {
            assertThat(status.health()).isEqualTo(Health.DEGRADED);
            assertThat(status.bypassed()).isEqualTo(expectedBypassed);
        });
    }

    /** Each phase lasts from a half to one and a half times its mean. */
    private void throttleNodes(int stoppedMillis, int runningMillis, int... ids) {
        for (int id : ids) {
            throttledNodes.add(id);
            cluster.scheduleEvent(
                    cluster.random.nextLong(runningMillis), () -> runCycle(id, stoppedMillis, runningMillis));
        }
    }

    private void runCycle(int id, int stoppedMillis, int runningMillis) {
        if (throttledNodes.contains(id)) {
            long pauseMillis = drawMillis(stoppedMillis);
            cluster.getNode(id).pausedUntilMillis = cluster.nowMillis + pauseMillis;
            cluster.scheduleEvent(
                    pauseMillis + drawMillis(runningMillis), () -> runCycle(id, stoppedMillis, runningMillis));
        }
    }

    private long drawMillis(int meanMillis) {
        return cluster.random.nextLong(meanMillis / 2, meanMillis * 3L / 2);
    }

    private boolean isOwnedBy(Integer... ids) {
        return cluster.holdsForAllGroups(group -> List.of(ids).contains(cluster.findOwner(group)));
    }

    private List<Long> getTerms() {
        return IntStream.range(0, GROUP_COUNT)
                .mapToObj(group -> cluster.getNode(0).statuses.get(group).term())
                .toList();
    }
}
