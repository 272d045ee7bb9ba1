package io.sagaledger.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.junit.jupiter.api.Assertions.assertAll;

import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

class ClusterClockTest {
    private static final long HOUR_MILLIS = 3_600_000;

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

    @ParameterizedTest
    @ValueSource(longs = {HOUR_MILLIS, -HOUR_MILLIS})
    void ignoresTwoWrongClocksWhileTwoOtherSitesAreCutOff(long errorMillis) {
        TestCluster cluster = TestCluster.startBalanced(1, 1);
        cluster.isolateNodes(3, 4);
        cluster.getMemberNodes(0).subList(0, 2).forEach(node -> node.wallClockErrorMillis = errorMillis);
        cluster.runFor(15_000);

        assertThat(commitAndMeasureLead(cluster)).isBetween(-500L, 500L);
        assertThat(cluster.getNode(0).consensus.getClockStatus().localErrorMillis())
                .isCloseTo(errorMillis, within(500L));
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void ignoresAnOwnerWhoseSlowClockIsBeingSlewed(int siteCount) {
        var cluster = new TestCluster(1, 1);
        TestNode slewedNode = cluster.getMemberNodes(0).getFirst();
        slewedNode.wallClockErrorMillis = -HOUR_MILLIS;
        slewedNode.clockRateErrorPpm = 68_000;
        cluster.getMemberNodes(0).forEach(TestNode::startProcess);
        cluster.runFor(10_000);
        cluster.getMemberNodes(0).subList(siteCount, NodeIds.SITE_COUNT).forEach(TestNode::crashProcess);
        cluster.commitEntries(0, 1);
        assertThat(cluster.getNode(cluster.findOwner(0))).isSameAs(slewedNode);

        cluster.runFor(120_000);

        assertThat(commitAndMeasureLead(cluster)).isBetween(-500L, 500L);
    }

    @ParameterizedTest
    @CsvSource({"3000, 0", "83333, 0", "83333, 120000"})
    void ignoresAnOwnerWhoseClockRunsAheadWhileTwoSitesAreAbsent(long rateErrorPpm, long isolationMillis) {
        TestCluster cluster = startThreeSitesWithDrift(rateErrorPpm);
        cluster.isolateNodes(0);
        cluster.runFor(isolationMillis);
        cluster.healNetwork();
        cluster.runFor(180_000);

        assertExactLogTime(cluster);
    }

    @Test
    void ignoresAnOwnerWhoseClockHasRunAheadForTwoMinutesWhileTwoSitesAreAbsent() {
        assertExactLogTime(startThreeSitesWithDrift(30_000));
    }

    @Test
    void ignoresTwoFollowersWhoseClocksRunAheadWhileTwoSitesAreAbsent() {
        assertExactLogTime(startThreeSitesWithDrift(0, 30_000, 30_000));
    }

    @Test
    void ignoresAFollowerWhoseClockRunsSlowWhileTwoSitesAreAbsent() {
        assertExactLogTime(startThreeSitesWithDrift(0, -30_000));
    }

    @Test
    void ignoresAnOwnerWhoseClockRunsSlowWhileTwoSitesAreAbsent() {
        assertExactLogTime(startThreeSitesWithDrift(-30_000));
    }

    /** The last samples of the absent sites are relative to the slewed clock. */
    @ParameterizedTest
    @CsvSource({"-83333, 0", "83333, 0", "83333, 83333"})
    void ignoresAFastSlewThatStartedBeforeTwoSitesFailed(long ownerRatePpm, long followerRatePpm) {
        assertExactLogTime(startThreeSitesWithDrift(ownerRatePpm, followerRatePpm));
    }

    /** The stored offset includes the slew of the downtime. */
    @Test
    void ignoresASlewAfterARestartWhileTwoSitesAreAbsent() {
        TestCluster cluster = startThreeSitesWithDrift(-83_333);
        cluster.runFor(15_000);
        TestNode node = cluster.getMemberNodes(0).getFirst();
        OptionalLong offsetMillis = node.consensus.getClockStatus().confirmedOffsetMillis();
        node.crashProcess();
        cluster.runFor(4_000);
        node.disk.diskState = DiskState.INTACT;
        node.startOnSameClock(offsetMillis);
        cluster.runFor(120_000);

        assertThat(node.consensus.getClockStatus().localErrorMillis())
                .isCloseTo(node.getWallMillis() - cluster.getWallMillis(), within(500L));
    }

    @Test
    void ignoresTheSlewOfAnOwnerDuringItsIsolationWhileTwoSitesAreAbsent() {
        TestCluster cluster = startThreeSitesWithDrift(-30_000);
        cluster.isolateNodes(0);
        cluster.runFor(120_000);
        cluster.healNetwork();
        cluster.runFor(180_000);

        assertThat(cluster.getNode(0).consensus.getClockStatus().localErrorMillis())
                .isCloseTo(cluster.getNode(0).getWallMillis() - cluster.getWallMillis(), within(500L));
    }

    @ParameterizedTest
    @ValueSource(longs = {3_000, 30_000})
    void ignoresAnOwnerWhoseOscillatorRunsAheadWhileTwoSitesAreAbsent(long rateErrorPpm) {
        assertExactLogTime(startThreeSitesWithOscillatorErrors(rateErrorPpm));
    }

    /** NTP corrects the owner's oscillator, so its monotonic clock is exact and appears to be slewed. */
    @ParameterizedTest
    @CsvSource({"30000, 3600000", "-30000, -3600000", "30000, 3000"})
    void ignoresACorrectedOscillatorAndAWrongClockWhileTwoSitesAreAbsent(long oscillatorErrorPpm, long errorMillis) {
        TestCluster cluster = startThreeSites(members -> members.getFirst().oscillatorErrorPpm = oscillatorErrorPpm);
        cluster.getNode(1).wallClockErrorMillis = errorMillis;

        assertExactLogTime(cluster);
    }

    /** The owner gets the same samples as if the clocks of both followers ran ahead. */
    @Test
    @ExpectedToFail(value = "F129", withExceptions = MultipleFailuresError.class)
    void ignoresAnOwnerWhoseOscillatorRunsSlowWhileTwoSitesAreAbsent() {
        assertExactLogTime(startThreeSitesWithOscillatorErrors(-30_000));
    }

    /** The owner gets the same samples as if its own oscillator ran ahead. */
    @Test
    @ExpectedToFail(value = "F129", withExceptions = MultipleFailuresError.class)
    void ignoresTwoFollowersWhoseClocksRunSlowWhileTwoSitesAreAbsent() {
        assertExactLogTime(startThreeSitesWithDrift(0, -30_000, -30_000));
    }

    @Test
    void ignoresAnOwnerAndAFollowerWhoseClocksRunAheadWhileTwoSitesAreAbsent() {
        assertExactLogTime(startThreeSitesWithDrift(30_000, 30_000));
    }

    /** The owner gets the same samples as if the third clock ran slow. */
    @Test
    @ExpectedToFail(value = "F129", withExceptions = MultipleFailuresError.class)
    void ignoresAnOwnerAndAFollowerWhoseOscillatorsRunAheadWhileTwoSitesAreAbsent() {
        assertExactLogTime(startThreeSitesWithOscillatorErrors(30_000, 30_000));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void recoversFromDelayedSamplesWhileOneOfThreeClocksIsSlow(int slowIndex) {
        TestCluster cluster = startThreeSitesWithDrift();
        cluster.runFor(15_000);
        TestNode observer = cluster.getNode(0);
        cluster.getNode(slowIndex).wallClockErrorMillis = -HOUR_MILLIS;
        Arrays.fill(cluster.extraSendDelayMillis, 1, 3, 600);
        cluster.runFor(5_000);
        Arrays.fill(cluster.extraSendDelayMillis, 0);
        cluster.runFor(60_000);

        assertThat(observer.consensus.getClockStatus().localErrorMillis())
                .isCloseTo(observer.wallClockErrorMillis, within(100L));
    }

    private static void assertExactLogTime(TestCluster cluster) {
        cluster.runFor(120_000);

        long leadMillis = commitAndMeasureLead(cluster);

        assertThat(cluster.getNode(cluster.findOwner(0)))
                .isSameAs(cluster.getMemberNodes(0).getFirst());
        assertAll(() -> assertThat(leadMillis).isBetween(-500L, 500L));
    }

    /** {@code rateErrorsPpm} starts with the owner's clock. */
    private static TestCluster startThreeSitesWithDrift(long... rateErrorsPpm) {
        return startThreeSites(members -> {
            for (int index = 0; index < rateErrorsPpm.length; index++) {
                members.get(index).clockRateErrorPpm = rateErrorsPpm[index];
            }
        });
    }

    /** Like {@link #startThreeSitesWithDrift}, but no clock is slewed. */
    private static TestCluster startThreeSitesWithOscillatorErrors(long... rateErrorsPpm) {
        return startThreeSites(members -> {
            for (int index = 0; index < rateErrorsPpm.length; index++) {
                members.get(index).clockRateErrorPpm = rateErrorsPpm[index];
                members.get(index).oscillatorErrorPpm = rateErrorsPpm[index];
            }
        });
    }

    private static TestCluster startThreeSites(Consumer<List<TestNode>> clockSetup) {
        var cluster = new TestCluster(1, 1);
        List<TestNode> members = cluster.getMemberNodes(0);
        clockSetup.accept(members);
        members.forEach(TestNode::startProcess);
        cluster.runFor(10_000);
        members.subList(3, NodeIds.SITE_COUNT).forEach(TestNode::crashProcess);
        return cluster;
    }

    /** Restarts the owner on its former monotonic clock, as one of three sites. */
    private static void restartOwnerWithoutAReboot(TestCluster cluster, long driftMillis) {
        List<TestNode> members = cluster.getMemberNodes(0);
        TestNode owner = members.getFirst();
        long offsetMillis =
                owner.consensus.getClockStatus().confirmedOffsetMillis().orElseThrow();
        List.of(owner, members.get(3), members.get(4)).forEach(TestNode::crashProcess);
        owner.wallClockErrorMillis += driftMillis;
        owner.disk.diskState = DiskState.INTACT;
        owner.startOnSameClock(OptionalLong.of(offsetMillis + driftMillis));
        cluster.runFor(5_000);
    }

    /** The monotonic clock drifts with the wall clock, so the stored offset agrees with that one. */
    @Test
    void ignoresTheDriftOfAStoppedNodesClock() {
        TestCluster cluster = TestCluster.startBalanced(1, 1);
        cluster.commitEntries(0, 1);

        restartOwnerWithoutAReboot(cluster, 5_000);

        assertThat(cluster.getNode(0).consensus.getClockStatus().localErrorMillis())
                .isCloseTo(5_000, within(500L));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void ignoresTwoFastClocksAtARestartWhileTheLogIsAhead(int firstFastIndex) {
        TestCluster cluster = TestCluster.startBalanced(1, 1);
        List<TestNode> members = cluster.getMemberNodes(0);
        members.forEach(node -> node.wallClockErrorMillis = 12_000);
        cluster.runFor(1_000);
        cluster.commitEntries(0, 1);
        members.forEach(node -> node.wallClockErrorMillis = 0);
        cluster.runFor(1_000);
        members.subList(firstFastIndex, firstFastIndex + 2).forEach(node -> node.wallClockErrorMillis = HOUR_MILLIS);

        restartOwnerWithoutAReboot(cluster, 0);

        assertThat(cluster.getNode(0).consensus.getClockStatus().localErrorMillis())
                .isCloseTo(members.getFirst().wallClockErrorMillis, within(500L));
        assertThat(commitAndMeasureLead(cluster)).isBetween(0L, 12_500L);
    }

    /** The nodes get the same samples and log as after an outage of an hour in which the third clock became slow. */
    @Test
    @ExpectedToFail(value = "F221", withExceptions = MultipleFailuresError.class)
    void ignoresTwoFastClocksAfterARebootWhileTheLogIsAhead() {
        TestCluster cluster = TestCluster.startBalanced(1, 1);
        List<TestNode> members = cluster.getMemberNodes(0);
        members.forEach(node -> node.wallClockErrorMillis = 12_000);
        cluster.runFor(1_000);
        cluster.commitEntries(0, 1);
        members.forEach(TestNode::crashProcess);
        for (int index = 0; index < 3; index++) {
            TestNode node = members.get(index);
            node.wallClockErrorMillis = index < 2 ? HOUR_MILLIS : 0;
            node.restartWithDisk(node.disk, DiskState.INTACT);
        }

        long leadMillis = commitAndMeasureLead(cluster);

        assertAll(() -> assertThat(leadMillis).isBetween(0L, 12_500L));
    }

    @Test
    void ignoresTwoClocksThatAreAheadWhenOnlyThreeSitesStart() {
        var cluster = new TestCluster(1, 1);
        cluster.getMemberNodes(0).subList(0, 2).forEach(node -> node.wallClockErrorMillis = HOUR_MILLIS);
        cluster.getMemberNodes(0).subList(0, 3).forEach(TestNode::startProcess);

        assertThat(commitAndMeasureLead(cluster)).isBetween(-500L, 500L);
    }

    /** Stops all sites for {@code outageMillis}, and starts three, of which {@code slowCount} have {@code errorMillis}. */
    private static TestCluster restartWithSlowClocks(int slowCount, long errorMillis, long outageMillis) {
        TestCluster cluster = TestCluster.startBalanced(1, 1);
        List<TestNode> members = cluster.getMemberNodes(0);
        cluster.commitEntries(0, 1);
        members.forEach(TestNode::crashProcess);
        cluster.runFor(outageMillis);
        members.subList(0, slowCount).forEach(node -> node.wallClockErrorMillis = errorMillis);
        members.subList(0, 3).forEach(node -> node.restartWithDisk(node.disk, DiskState.INTACT));
        return cluster;
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void ignoresClocksThatAreBehindTheLogWhenOnlyThreeSitesRestart(int slowCount) {
        TestCluster cluster = restartWithSlowClocks(slowCount, -HOUR_MILLIS, 60_000);

        assertThat(commitAndMeasureLead(cluster)).isBetween(-500L, 500L);
        assertThat(cluster.getNode(0).consensus.getClockStatus().localErrorMillis())
                .isCloseTo(-HOUR_MILLIS, within(500L));
    }

    @ParameterizedTest
    @CsvSource({
        "0, 1, -40000",
        "0, 2, -40000",
        "0, 1, 3600000",
        "0, 2, 3600000",
        // All clocks were ahead and are corrected, except that one is now much further ahead.
        "30000, 1, 3600000"
    })
    void ignoresWrongClocksWhenOnlyThreeSitesRestartWithoutAReboot(
            long formerErrorMillis, int wrongCount, long errorMillis) {
        TestCluster cluster = TestCluster.startBalanced(1, 1);
        List<TestNode> members = cluster.getMemberNodes(0);
        members.forEach(node -> node.wallClockErrorMillis = formerErrorMillis);
        cluster.runFor(1_000);
        cluster.commitEntries(0, 1);
        List<OptionalLong> offsets = members.stream()
                .map(node -> node.consensus.getClockStatus().confirmedOffsetMillis())
                .toList();
        members.forEach(TestNode::crashProcess);
        cluster.runFor(60_000);

        for (int index = 0; index < 3; index++) {
            members.get(index).wallClockErrorMillis = index < wrongCount ? errorMillis : 0;
            members.get(index).disk.diskState = DiskState.INTACT;
            members.get(index).startOnSameClock(offsets.get(index));
        }

        assertThat(commitAndMeasureLead(cluster)).isBetween(-500L, 500L);
    }

    @Test
    @ExpectedToFail(value = "F12", withExceptions = MultipleFailuresError.class)
    void ignoresAClockThatIsSlowByLessThanTheOutageWhenOnlyThreeSitesRestart() {
        long leadMillis = commitAndMeasureLead(restartWithSlowClocks(1, -40_000, 60_000));

        assertAll(() -> assertThat(leadMillis).isBetween(-500L, 500L));
    }

    @Test
    void reducesTheLeadOfLogTimeUnderLoad() {
        TestCluster cluster = TestCluster.startBalanced(1, 1);
        List<TestNode> members = cluster.getMemberNodes(0);
        members.forEach(node -> node.wallClockErrorMillis = 10_000);
        cluster.runFor(1_000);
        commitAndMeasureLead(cluster);

        members.forEach(node -> node.wallClockErrorMillis = 0);
        for (int count = 0; count < 2_000; count++) {
            cluster.getNode(cluster.findOwner(0)).proposeEntry(0);
            cluster.runFor(10);
        }

        assertThat(commitAndMeasureLead(cluster)).isCloseTo(9_000, within(500L));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsLogTimeRunningAfterAMajorityOfClocksIsCorrected(boolean restarts) {
        TestCluster cluster = TestCluster.startBalanced(1, 1);
        List<TestNode> members = cluster.getMemberNodes(0);
        members.forEach(node -> node.wallClockErrorMillis = 10_000);
        cluster.runFor(1_000);
        assertThat(commitAndMeasureLead(cluster)).isCloseTo(10_000, within(500L));

        members.forEach(node -> node.wallClockErrorMillis = 0);
        if (restarts) {
            members.forEach(node -> node.restartWithDisk(node.disk, DiskState.INTACT));
        }
        cluster.runFor(20_000);

        assertThat(commitAndMeasureLead(cluster)).isCloseTo(9_000, within(500L));
        assertThat(members.get(3).consensus.getClockStatus().logLeadMillis()).isCloseTo(9_000, within(500L));
        cluster.runFor(200_000);
        assertThat(commitAndMeasureLead(cluster)).isBetween(-500L, 500L);
        assertThat(members.get(3).consensus.getClockStatus().logLeadMillis()).isLessThan(100);
    }

    private static long commitAndMeasureLead(TestCluster cluster) {
        cluster.commitEntries(0, 1);
        return cluster.getNode(cluster.findOwner(0)).delivered.get(0).timeMillis() - cluster.getWallMillis();
    }
}
