package io.sagaledger.devcluster;

import io.sagaledger.client.admin.AdminRequest;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;

/** Injects and reverts process, disk and network faults of a {@link LocalCluster}. */
public final class ClusterFaults {
    private final LocalCluster cluster;

    ClusterFaults(LocalCluster cluster) {
        this.cluster = cluster;
    }

    /** Applies an action of {@code dev fault}. */
    public void injectFault(String action, List<String> targets) throws IOException, InterruptedException {
        OptionalInt stoppedPercent = Throttle.parseAction(action);
        if (stoppedPercent.isPresent()) {
            throttleNodes(targets, stoppedPercent.getAsInt());
            return;
        }
        switch (action) {
            case "kill" -> killNodes(targets);
            case "power-off" -> {
                killNodes(targets);
                deleteWitnesses(targets);
            }
            case "stop" -> JavaProcesses.stopGracefully(cluster.findProcesses(targets));
            case "restart" -> restartNodes(targets);
            case "pause" -> pauseNodes(targets);
            case "resume" -> resumeNodes(targets);
            case "wipe" -> wipeNodes(targets);
            case "partition" -> partitionNodes(targets);
            case "heal" -> healNetwork();
            default ->
                degradeLinks(
                        targets,
                        LinkCondition.parseAction(action)
                                .orElseThrow(() -> new IllegalArgumentException(
                                        "action=%s is not one of kill, power-off, stop, restart, pause, resume, wipe, partition, heal, %s, %s"
                                                .formatted(action, Throttle.ACTION, LinkCondition.ACTIONS))));
        }
    }

    public void killNodes(List<String> targets) throws IOException, InterruptedException {
        JavaProcesses.killProcesses(cluster.findProcesses(targets));
    }

    /** Kills the targets that run and starts all of them, without waiting for their recovery. */
    public void restartNodes(List<String> targets) throws IOException, InterruptedException {
        killNodes(targets);
        cluster.launchStoppedNodes(targets);
    }

    /** Reboots two sites while a third is away, and returns when all are ready again. Transfers and new participants then get their longest ids. */
    public void startGeneration() throws IOException, InterruptedException {
        List<String> rebootedSites = List.of("s3", "s4");
        killNodes(List.of("s5", "s3", "s4"));
        deleteWitnesses(rebootedSites);
        cluster.startNodes(rebootedSites);
        cluster.startNodes();
    }

    public void pauseNodes(List<String> targets) throws IOException, InterruptedException {
        JavaProcesses.pauseProcesses(cluster.findProcesses(targets));
    }

    public void resumeNodes(List<String> targets) throws IOException, InterruptedException {
        JavaProcesses.sendSignal("CONT", cluster.findProcesses(targets));
    }

    /** Stops the targets for {@code stoppedPercent} of the time, until they exit or get 0. Meanwhile a pause of them does not last. */
    public void throttleNodes(List<String> targets, int stoppedPercent) throws IOException, InterruptedException {
        List<Long> processIds =
                cluster.findProcesses(targets).stream().map(ProcessHandle::pid).toList();
        updateProxy(LinkProxy.THROTTLE_PATH, new Throttle(processIds, stoppedPercent));
    }

    /** Empties the data directories of stopped targets. */
    public void wipeNodes(List<String> targets) throws IOException {
        if (!cluster.findProcesses(targets).isEmpty()) {
            throw new IllegalArgumentException("targets=%s must be killed before they are wiped".formatted(targets));
        }
        for (ClusterFile.Node node : cluster.resolveTargets(targets)) {
            FileTrees.deleteTree(node.dataDirectory());
            Files.createDirectories(node.dataDirectory());
        }
    }

    /** Deletes the witnesses of stopped targets, as a reboot of their hosts would. */
    public void deleteWitnesses(List<String> targets) throws IOException {
        cluster.deleteWitnessFiles(cluster.resolveTargets(targets));
    }

    /** Cuts the targets off from all other nodes, replacing any earlier partition. */
    public void partitionNodes(List<String> targets) throws IOException, InterruptedException {
        List<ClusterFile.Node> isolated = cluster.resolveTargets(targets);
        List<ClusterFile.Node> nodes = cluster.getNodes();
        Set<Link> links = new HashSet<>();
        for (ClusterFile.Node from : nodes) {
            nodes.stream()
                    .filter(to -> isolated.contains(from) != isolated.contains(to))
                    .forEach(to -> links.add(new Link(from.id(), to.id())));
        }
        setCutLinks(links);
    }

    /** Replaces the set of directions in which no byte passes. */
    public void setCutLinks(Set<Link> links) throws IOException, InterruptedException {
        updateProxy(LinkProxy.CUT_LINKS_PATH, links);
    }

    /** Applies {@code condition} to each direction between a target and a node of another site, replacing any earlier condition. */
    public void degradeLinks(List<String> targets, LinkCondition condition) throws IOException, InterruptedException {
        Set<Link> links = new HashSet<>();
        List<ClusterFile.Node> nodes = cluster.getNodes();
        for (ClusterFile.Node target : cluster.resolveTargets(targets)) {
            for (ClusterFile.Node other : nodes) {
                if (!other.site().equals(target.site())) {
                    links.add(new Link(target.id(), other.id()));
                    links.add(new Link(other.id(), target.id()));
                }
            }
        }
        setLinkCondition(links, condition);
    }

    /** Applies {@code condition} to exactly {@code links}, replacing any earlier condition. */
    public void setLinkCondition(Set<Link> links, LinkCondition condition) throws IOException, InterruptedException {
        updateProxy(LinkProxy.CONDITION_PATH, new LinkCondition.Assignment(links, condition));
    }

    /** Ends any partition and any link condition. */
    public void healNetwork() throws IOException, InterruptedException {
        setCutLinks(Set.of());
        updateProxy(LinkProxy.CONDITION_PATH, new LinkCondition.Assignment(Set.of(), LinkCondition.NORMAL));
    }

    private void updateProxy(String path, Object body) throws IOException, InterruptedException {
        URI url = URI.create("http://127.0.0.1:" + cluster.getOptions().getProxyPort());
        cluster.createPoller()
                .repeatUntilSuccess(
                        LocalCluster.PROXY_NAME,
                        cluster.readClusterFile().getLinkProxyPid(),
                        url,
                        new AdminRequest(
                                "PUT", path, ClusterFile.MAPPER.valueToTree(body), StartupPoller.REQUEST_TIMEOUT));
    }
}
