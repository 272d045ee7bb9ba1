package io.sagaledger.consensus;

import static io.sagaledger.consensus.NodeIds.SITE_COUNT;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Five sites on a simulated WAN, advanced in steps of one millisecond. Node ids 0 to 4 equal their sites. */
final class TestCluster {
    private static final long START_WALL_MILLIS = 1_800_000_000_000L;
    private static final long TIMEOUT_MILLIS = 30_000;
    private static final int MEMBER_COUNT = 2 * SITE_COUNT;
    private static final int[][] ONE_WAY_MILLIS = {
        {0, 20, 40, 60, 80}, {20, 0, 30, 50, 70}, {40, 30, 0, 30, 50}, {60, 50, 30, 0, 30}, {80, 70, 50, 30, 0}
    };

    interface FramePredicate {
        boolean matchesFrame(int source, int destination, byte[] frame);
    }

    final SplittableRandom random;
    final int groupCount;
    final int[][] members;
    final List<TestNode> nodes = new ArrayList<>();
    final SafetyChecker checker = new SafetyChecker();
    long nowMillis;
    long sentBytes;
    int maxFrameBytes;
    int payloadBytes = Long.BYTES;
    long maxLogBytes = Long.MAX_VALUE;
    /** Otherwise the byte bounds are a few dozen entries, so that every test reaches them. */
    boolean usesDefaultConfig;
    /** The probability of each of loss, delay and delayed duplication of a frame. */
    double frameFaultProbability;

    /** As in a cluster whose forced recovery an earlier release ran: the absent nodes return with their data. */
    boolean ignoresRecoveryIds;

    /** 0 for no limit. */
    double dataBytesPerMillisecond;
    /** Does not apply to heartbeats. */
    FramePredicate dropsDataFrame = (_, _, _) -> false;

    final int[] extraSendDelayMillis = new int[MEMBER_COUNT];
    final double[] sendLossProbabilities = new double[MEMBER_COUNT];

    private final double[][] linkBusyUntilMillis = new double[MEMBER_COUNT][MEMBER_COUNT];
    private final Map<Long, List<Runnable>> events = new HashMap<>();
    private boolean[][] blocked = new boolean[MEMBER_COUNT][MEMBER_COUNT];

    TestCluster(long seed, int groupCount) {
        this.random = new SplittableRandom(seed);
        this.groupCount = groupCount;
        members = new int[groupCount][];
        Arrays.setAll(members, _ -> new int[] {0, 1, 2, 3, 4});
        for (int id = 0; id < MEMBER_COUNT; id++) {
            nodes.add(new TestNode(this, id));
        }
    }

    static TestCluster startBalanced(long seed, int groupCount) {
        var cluster = new TestCluster(seed, groupCount);
        cluster.getMemberNodes(0).forEach(TestNode::startProcess);
        cluster.runUntil(cluster::isBalanced);
        cluster.runFor(500);
        return cluster;
    }

    ConsensusConfig createConfig(int id) {
        long bootNonce = random.nextLong();
        return usesDefaultConfig
                ? ConsensusConfig.createDefault(id, bootNonce)
                : new ConsensusConfig(id, bootNonce, 8_000, 4_000, 8_000, new LogMemory(_ -> maxLogBytes));
    }

    TestNode getNode(int id) {
        return nodes.get(id);
    }

    List<TestNode> getMemberNodes(int group) {
        return Arrays.stream(members[group]).mapToObj(nodes::get).toList();
    }

    long getWallMillis() {
        return START_WALL_MILLIS + nowMillis;
    }

    void scheduleEvent(long delayMillis, Runnable event) {
        events.computeIfAbsent(nowMillis + Math.max(1, delayMillis), _ -> new ArrayList<>())
                .add(event);
    }

    /** Sends a frame that is not a heartbeat. It waits for the earlier ones if the link has a bandwidth limit. */
    void sendDataFrame(int source, int destination, byte[] frame) {
        if (dropsDataFrame.matchesFrame(source, destination, frame)) {
            return;
        }
        if (dataBytesPerMillisecond == 0) {
            sendFrame(source, destination, frame);
            return;
        }
        double[] busyUntilMillis = linkBusyUntilMillis[source];
        busyUntilMillis[destination] =
                Math.max(busyUntilMillis[destination], (double) nowMillis) + frame.length / dataBytesPerMillisecond;
        scheduleEvent((long) busyUntilMillis[destination] - nowMillis, () -> sendFrame(source, destination, frame));
    }

    void sendFrame(int source, int destination, byte[] frame) {
        sentBytes += frame.length;
        maxFrameBytes = Math.max(maxFrameBytes, frame.length);
        TestNode receiver = getNode(destination);
        long recoveryId = getNode(source).disk.recovery.id();
        Runnable delivery = () -> {
            if (!blocked[source][destination] && (ignoresRecoveryIds || receiver.disk.recovery.id() == recoveryId)) {
                receiver.enqueueInput(() -> receiver.consensus.onFrame(source, frame));
            }
        };
        int delayMillis =
                ONE_WAY_MILLIS[NodeIds.getSite(source)][NodeIds.getSite(destination)] + extraSendDelayMillis[source];
        if (sendLossProbabilities[source] > 0 && random.nextDouble() < sendLossProbabilities[source]) {
            return;
        }
        if (!drawFrameFault()) {
            scheduleEvent(delayMillis + (drawFrameFault() ? random.nextLong(100) : 0), delivery);
        }
        if (drawFrameFault()) {
            scheduleEvent(random.nextLong(5_000), delivery);
        }
    }

    private boolean drawFrameFault() {
        return random.nextDouble() < frameFaultProbability;
    }

    void blockDirection(int source, int destination) {
        blocked[source][destination] = true;
    }

    void cutLink(int first, int second) {
        blockDirection(first, second);
        blockDirection(second, first);
    }

    /** Cuts the links between {@code ids} and all other nodes. */
    void isolateNodes(Integer... ids) {
        for (int other = 0; other < MEMBER_COUNT; other++) {
            if (!List.of(ids).contains(other)) {
                for (int id : ids) {
                    cutLink(id, other);
                }
            }
        }
    }

    void healNetwork() {
        blocked = new boolean[MEMBER_COUNT][MEMBER_COUNT];
    }

    void runFor(long durationMillis) {
        for (long step = 0; step < durationMillis; step++) {
            List<Runnable> due = events.remove(++nowMillis);
            if (due != null) {
                due.forEach(Runnable::run);
            }
            nodes.forEach(TestNode::runStep);
        }
    }

    /** Returns the simulated milliseconds until {@code condition} held. */
    long runUntil(BooleanSupplier condition) {
        long startMillis = nowMillis;
        while (!condition.getAsBoolean()) {
            if (nowMillis - startMillis > TIMEOUT_MILLIS) {
                throw new AssertionError("timeout; replicas="
                        + nodes.stream()
                                .filter(node -> node.consensus != null)
                                .map(node -> "\n" + node.id + ": " + node.consensus.getMetrics())
                                .toList());
            }
            runFor(1);
        }
        return nowMillis - startMillis;
    }

    int findOwner(int group) {
        return nodes.stream()
                .filter(node -> node.ownsGroup(group))
                .mapToInt(node -> node.id)
                .findFirst()
                .orElse(NodeIds.NONE);
    }

    long countOwnedGroups(int id) {
        return IntStream.range(0, groupCount).filter(getNode(id)::ownsGroup).count();
    }

    boolean holdsForAllGroups(IntPredicate condition) {
        return IntStream.range(0, groupCount).allMatch(condition);
    }

    boolean isBalanced() {
        return holdsForAllGroups(group -> findOwner(group) == members[group][group % SITE_COUNT]);
    }

    boolean isConverged() {
        return holdsForAllGroups(group -> getMemberNodes(group).stream()
                .allMatch(node -> node.statuses.containsKey(group)
                        && node.statuses.get(group).health().canServe()
                        && node.delivered.get(group).index() == checker.getCommitIndex(group)
                        && node.pendingReads.get(group).isEmpty()));
    }

    void commitEntries(int group, int count) {
        runUntil(() -> findOwner(group) != NodeIds.NONE);
        TestNode owner = getNode(findOwner(group));
        long expectedIndex = checker.getCommitIndex(group) + count;
        for (int proposal = 0; proposal < count; proposal++) {
            owner.proposeEntry(group);
        }
        runUntil(() -> owner.delivered.get(group).index() >= expectedIndex);
    }

    /** Makes every node that considers itself a leader, with or without a lease, propose periodically. */
    void startLoad(long intervalMillis, long durationMillis) {
        for (TestNode node : nodes) {
            node.statuses.forEach((group, status) -> {
                if (status.leaderNode() == node.id) {
                    node.proposeEntry(group);
                }
            });
        }
        if (durationMillis > intervalMillis) {
            scheduleEvent(intervalMillis, () -> startLoad(intervalMillis, durationMillis - intervalMillis));
        }
    }

    /** Starts the second node of {@code site} with all groups. The first node is not told and keeps running. */
    void replaceNode(int site) {
        TestNode replacement = getNode(NodeIds.of(site, 1));
        replacement.restartWithDisk(new TestDisk(), DiskState.LOST);
        for (int group = 0; group < groupCount; group++) {
            members[group][site] = replacement.id;
            replacement.consensus.addGroup(replacement.openGroup(group));
        }
    }

    /** Does what placement does with a plan: restarts {@code participants} with it, and later each other node without its data. */
    void forceRecovery(List<TestNode> participants) {
        long maxTerm = participants.stream()
                .flatMap(node -> node.consensus.listInventories().stream())
                .mapToLong(ReplicaInventory::term)
                .max()
                .orElseThrow();
        var plan = new PlannedRecovery(
                nowMillis,
                Generations.selectForcedTerm(
                        maxTerm, participants.getFirst().consensus.getWallMillis(), nowMillis),
                participants.stream().map(node -> node.id).collect(Collectors.toSet()),
                new byte[0]);
        for (TestNode node : participants) {
            node.crashProcess();
            node.disk.recovery = plan;
            node.startProcess();
        }
        admitReturningNodes(plan);
    }

    private void admitReturningNodes(PlannedRecovery plan) {
        List<TestNode> running =
                nodes.stream().filter(node -> node.consensus != null).toList();
        for (TestNode node : running) {
            if (!ignoresRecoveryIds
                    && node.disk.recovery.id() < plan.id()
                    && running.stream()
                            .anyMatch(peer -> peer.disk.recovery.id() == plan.id()
                                    && peer.consensus.getGeneration() >= plan.generation()
                                    && !blocked[peer.id][node.id])) {
                node.crashProcess();
                node.setAsideDisks.add(node.disk);
                var empty = new TestDisk();
                empty.recovery = new PlannedRecovery(plan.id(), plan.generation(), Set.of(), plan.firstPayload());
                node.restartWithDisk(empty, DiskState.LOST);
            }
        }
        scheduleEvent(200, () -> admitReturningNodes(plan));
    }

    void announceMembers(TestNode node) {
        node.enqueueInput(() -> {
            for (int group = 0; group < groupCount; group++) {
                if (members[group][NodeIds.getSite(node.id)] == node.id) {
                    node.consensus.setMembers(group, members[group]);
                }
            }
        });
    }
}
