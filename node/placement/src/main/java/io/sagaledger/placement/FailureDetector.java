package io.sagaledger.placement;

import io.sagaledger.consensus.NodeIds;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Measures how long each node has been silent towards the whole cluster. It counts ticks instead of reading a clock, so a pause of
 * this process adds nothing, and it restarts the count while this node is cut off from the majority of sites.
 */
final class FailureDetector {
    /** Added to one gossip cycle, for delays and ticks that run late. */
    private static final int WINDOW_SLACK_TICKS = 5;

    private final int localNode;

    /** By node, the tick of its last frame to this node. */
    private final Map<Integer, Long> frameTicks = new HashMap<>();

    /** By node, the last tick at which it was not known to be silent. */
    private final Map<Integer, Long> aliveTicks = new HashMap<>();

    private long tick;

    /** A running peer gossips with this node once in this many ticks. */
    private int windowTicks;

    FailureDetector(int localNode) {
        this.localNode = localNode;
    }

    void onTick(Set<Integer> nodes) {
        tick++;
        windowTicks = nodes.size() + WINDOW_SLACK_TICKS;
        recordFrame(localNode);
        frameTicks.values().removeIf(frameTick -> tick - frameTick > windowTicks);
        if (frameTicks.keySet().stream().map(NodeIds::getSite).distinct().count() < NodeIds.QUORUM_SIZE) {
            aliveTicks.clear();
        }
        aliveTicks.keySet().retainAll(nodes);
        nodes.forEach(node -> aliveTicks.putIfAbsent(node, tick));
    }

    void recordFrame(int node) {
        frameTicks.put(node, tick);
        aliveTicks.put(node, tick);
    }

    /** Records nodes that a peer has heard. They are not passed on, so a report cannot keep itself alive. */
    void recordReport(List<Integer> heardNodes) {
        heardNodes.forEach(node -> aliveTicks.put(node, tick));
    }

    /** Returns the nodes of {@code site} that have recently sent a frame to this node. */
    List<Integer> listHeardNodes(int site) {
        return frameTicks.keySet().stream()
                .filter(node -> NodeIds.getSite(node) == site)
                .sorted()
                .toList();
    }

    /** Returns whether neither this node nor a peer has heard {@code node}, of this site, for {@code duration}. */
    boolean isSilent(int node, Duration duration) {
        long silentTicks = tick - aliveTicks.getOrDefault(node, tick);
        return silentTicks > Math.max(windowTicks, duration.dividedBy(PlacementAgent.TICK_INTERVAL));
    }
}
