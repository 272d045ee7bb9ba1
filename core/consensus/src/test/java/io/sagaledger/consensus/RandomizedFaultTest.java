package io.sagaledger.consensus;

import static io.sagaledger.consensus.NodeIds.SITE_COUNT;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Safety under random faults, then liveness. Select seeds with -Dconsensus.firstSeed and -Dconsensus.seedCount. */
class RandomizedFaultTest {
    private static final int GROUP_COUNT = 2;
    private static final long FAULT_PHASE_MILLIS = 40_000;

    private final Map<Integer, TestDisk> diskCopies = new HashMap<>();
    /** Sites that lost data and have not recovered all groups. The protocol tolerates two. */
    private final Set<Integer> lostSites = new TreeSet<>();

    private TestCluster cluster;
    private SplittableRandom random;

    static LongStream getSeeds() {
        long firstSeed = Long.getLong("consensus.firstSeed", 0);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("consensus.seedCount", 100));
    }

    @ParameterizedTest
    @MethodSource("getSeeds")
    void staysSafeUnderFaultsAndConvergesAfterwards(long seed) {
        try {
            cluster = TestCluster.startBalanced(seed, GROUP_COUNT);
            random = cluster.random;
            runFaultPhase();
            removeFaults();
            cluster.runUntil(() -> cluster.isConverged() && cluster.isBalanced());
        } catch (AssertionError | RuntimeException failure) {
            throw new AssertionError("seed=%d: %s".formatted(seed, failure), failure);
        }
    }

    private void runFaultPhase() {
        cluster.frameFaultProbability = random.nextBoolean() ? 0 : random.nextDouble(0.1);
        cluster.startLoad(random.nextLong(10, 200), FAULT_PHASE_MILLIS);
        int stepsPerFault = random.nextInt(3, 40);
        for (long endMillis = cluster.nowMillis + FAULT_PHASE_MILLIS; cluster.nowMillis < endMillis; ) {
            cluster.runFor(20);
            lostSites.removeIf(this::isRecovered);
            runClientOperation(cluster.getNode(random.nextInt(cluster.nodes.size())), random.nextInt(GROUP_COUNT));
            if (random.nextInt(stepsPerFault) == 0) {
                injectFault(drawMemberNode());
            }
        }
    }

    private TestNode drawMemberNode() {
        return cluster.getMemberNodes(0).get(random.nextInt(SITE_COUNT));
    }

    private boolean isRecovered(int site) {
        TestNode node = cluster.getMemberNodes(0).get(site);
        return node.statuses.size() == GROUP_COUNT
                && node.disk.syncedPosition == node.disk.appendedPosition
                && node.statuses.values().stream().noneMatch(GroupStatus::recovering);
    }

    private void runClientOperation(TestNode node, int group) {
        if (node.delivered.containsKey(group)) {
            node.requestRead(group);
            if (random.nextInt(10) == 0) {
                node.writeCheckpoint(group);
            }
        }
    }

    private void injectFault(TestNode node) {
        switch (random.nextInt(20)) {
            case 0 -> cluster.isolateNodes(node.id);
            case 1 -> cluster.isolateNodes(node.id, drawMemberNode().id);
            case 2 -> cluster.cutLink(node.id, drawMemberNode().id);
            case 3 -> cluster.blockDirection(node.id, drawMemberNode().id);
            case 4, 5 -> crashTemporarily(node);
            case 6 -> node.pausedUntilMillis = cluster.nowMillis + random.nextLong(2_000);
            case 7 -> node.diskStalledUntilMillis = cluster.nowMillis + random.nextLong(4_000);
            case 8 -> node.syncDelayMillis = random.nextLong(1, 60);
            case 9 -> node.applyPaused = random.nextInt(3) == 0;
            case 10 -> diskCopies.put(node.id, node.disk.copyAfterCrash(0));
            case 11, 12 -> injectDataLoss(node);
            case 13 -> rebootHost(node);
            case 14 -> drainNode(node);
            default -> cluster.healNetwork();
        }
    }

    private void crashTemporarily(TestNode node) {
        node.crashProcess();
        cluster.scheduleEvent(random.nextLong(random.nextBoolean() ? 20 : 2_000), () -> startIfStopped(node));
    }

    private static void startIfStopped(TestNode node) {
        if (node.consensus == null) {
            node.startProcess();
        }
    }

    private void rebootHost(TestNode node) {
        crashTemporarily(node);
        node.wallClockErrorMillis = random.nextLong(-5_000, 5_000);
        if (node.disk.diskState == DiskState.INTACT) {
            node.disk.diskState = DiskState.UNWITNESSED;
        }
    }

    private void drainNode(TestNode drained) {
        cluster.nodes.forEach(node -> node.enqueueInput(() -> node.consensus.setDrained(Set.of(drained.id))));
    }

    private void injectDataLoss(TestNode node) {
        int site = NodeIds.getSite(node.id);
        if (lostSites.size() == 2 && !lostSites.contains(site)) {
            return;
        }
        lostSites.add(site);
        TestDisk oldCopy = diskCopies.getOrDefault(node.id, new TestDisk());
        switch (random.nextInt(node.id == site ? 5 : 4)) {
            case 0 -> node.restartWithDisk(new TestDisk(), DiskState.LOST);
            case 1, 2 -> node.restartWithDisk(oldCopy, DiskState.LOST);
            case 3 -> {
                crashTemporarily(node);
                node.disk.checkpoints.remove(random.nextInt(GROUP_COUNT));
            }
            default -> {
                cluster.replaceNode(site);
                cluster.nodes.forEach(
                        peer -> cluster.scheduleEvent(random.nextLong(2_000), () -> cluster.announceMembers(peer)));
            }
        }
    }

    private void removeFaults() {
        cluster.frameFaultProbability = 0;
        cluster.healNetwork();
        for (TestNode node : cluster.getMemberNodes(0)) {
            node.applyPaused = false;
            startIfStopped(node);
            node.enqueueInput(() -> node.consensus.setDrained(Set.of()));
        }
    }
}
