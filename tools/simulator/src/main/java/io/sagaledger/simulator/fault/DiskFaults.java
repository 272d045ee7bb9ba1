package io.sagaledger.simulator.fault;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.simulator.cluster.SimulatedCluster;
import io.sagaledger.simulator.cluster.SimulatedNode;
import io.sagaledger.simulator.disk.SimulatedDisk;
import io.sagaledger.simulator.runtime.Randoms;
import io.sagaledger.simulator.runtime.TraceEvent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Full, failing, corrupted, wiped and rolled-back disks. At most two replicas of a shard are damaged at a time. */
final class DiskFaults {
    private static final int MAX_DAMAGED_REPLICAS = NodeIds.SITE_COUNT - NodeIds.QUORUM_SIZE;

    private final SimulatedCluster cluster;
    private final SplittableRandom random;
    private final List<Integer> damageableSites;
    private final Map<Integer, List<SimulatedDisk.Image>> imagesByNode = new HashMap<>();

    DiskFaults(SimulatedCluster cluster, SplittableRandom random, List<Integer> damageableSites) {
        this.cluster = cluster;
        this.random = random;
        this.damageableSites = damageableSites;
    }

    List<Fault> listFaults() {
        return List.of(
                new Fault("full-disk", DiskFaults::fillDisk),
                new Fault("failed-fsync", node -> failSync(selectTarget(node))),
                new Fault("bit-flip", node -> flipBits(selectTarget(node))),
                new Fault("wipe-disk", node -> wipeDisk(selectTarget(node))),
                new Fault("roll-back-disk", node -> copyDisk(selectTarget(node))));
    }

    private static Runnable fillDisk(SimulatedNode node) {
        node.getDisk().setFull(true);
        return () -> node.getDisk().setFull(false);
    }

    private Runnable failSync(SimulatedNode node) {
        node.failNextSync();
        return () -> restartNode(node);
    }

    private Runnable flipBits(SimulatedNode node) {
        for (int remaining = random.nextInt(1, 5); remaining > 0; remaining--) {
            node.flipRandomBit(_ -> true)
                    .ifPresent(path -> cluster.getTrace().recordEvent(TraceEvent.BIT_FLIPPED, node, path));
        }
        return random.nextBoolean() ? () -> {} : () -> restartNode(node);
    }

    private Runnable wipeDisk(SimulatedNode node) {
        stopNode(node);
        node.wipeDisk();
        return node::startProcess;
    }

    /** Copies the disk now, and returns the action that restores this or an earlier copy. */
    private Runnable copyDisk(SimulatedNode node) {
        List<SimulatedDisk.Image> images = imagesByNode.computeIfAbsent(node.getId(), _ -> new ArrayList<>());
        images.add(node.getDisk().takeImage());
        return () -> {
            if (selectTarget(node).equals(node)) {
                stopNode(node);
                node.restoreDisk(Randoms.chooseElement(random, images));
                node.startProcess();
            }
        };
    }

    private void restartNode(SimulatedNode node) {
        stopNode(node);
        node.startProcess();
    }

    private void stopNode(SimulatedNode node) {
        if (random.nextBoolean()) {
            node.crashProcess();
        } else {
            node.losePower();
        }
    }

    /** Returns {@code node}, or another node if one more damaged replica would exceed the limit. */
    private SimulatedNode selectTarget(SimulatedNode node) {
        if (!damageableSites.contains(node.getSite())) {
            return Randoms.chooseElement(random, cluster.getNodesOfSites(damageableSites));
        }
        List<SimulatedNode> damagedPeers = cluster.getNodes().stream()
                .filter(peer -> !peer.equals(node)
                        && peer.isDamaged()
                        && NodeIds.getIndexInSite(peer.getId()) == NodeIds.getIndexInSite(node.getId()))
                .toList();
        return damagedPeers.size() < MAX_DAMAGED_REPLICAS ? node : Randoms.chooseElement(random, damagedPeers);
    }
}
