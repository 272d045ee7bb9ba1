package io.sagaledger.checker.fault;

import io.sagaledger.devcluster.ClusterFile;
import io.sagaledger.devcluster.Link;
import io.sagaledger.devcluster.LinkCondition;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Partitions and bad links between sites. Clients and the approval endpoint reach every side. */
final class NetworkFaults {
    private static final Duration PARTITION_DURATION = Duration.ofSeconds(8);
    private static final int FLAP_COUNT = 5;
    private static final int STALL_COUNT = 2;
    private static final Duration STALL_DURATION = Duration.ofSeconds(2);

    private final FaultContext context;
    private final List<String> sites;

    NetworkFaults(FaultContext context) {
        this.context = context;
        this.sites = context.sites();
    }

    void isolateSites(int siteCount) throws IOException, InterruptedException {
        List<String> minority = sites.subList(0, siteCount);
        context.cluster().getFaults().partitionNodes(minority);
        waitAndHealPartition(FaultContext.LONG_FAULT, minority);
    }

    void cutOneDirection() throws IOException, InterruptedException {
        List<String> minority = context.getSite(0);
        List<String> majority = sites.subList(1, sites.size());
        context.cluster()
                .getFaults()
                .setCutLinks(
                        context.random().nextBoolean() ? listLinks(minority, majority) : listLinks(majority, minority));
        waitAndHealPartition(PARTITION_DURATION, minority);
    }

    /** Separates two pairs of sites; the fifth site reaches both, so there are two overlapping majorities. */
    void createBridge() throws IOException, InterruptedException {
        Set<Link> links = listLinks(sites.subList(0, 2), sites.subList(2, 4));
        links.addAll(listLinks(sites.subList(2, 4), sites.subList(0, 2)));
        context.cluster().getFaults().setCutLinks(links);
        waitAndHealPartition(PARTITION_DURATION, List.of());
    }

    /** Cuts and heals at intervals close to the lease duration. */
    void flapLinks() throws IOException, InterruptedException {
        for (int flap = 0; flap < FLAP_COUNT; flap++) {
            List<String> minority = sites.subList(0, context.random().nextInt(1, 3));
            context.cluster().getFaults().partitionNodes(minority);
            waitAndHealPartition(context.generateDuration(200, 1_500), minority);
            Thread.sleep(context.generateDuration(100, 800));
        }
    }

    void losePackets() throws IOException, InterruptedException {
        applyCondition(sites, new LinkCondition(0, context.random().nextBoolean() ? 1 : 5, 0));
    }

    /** Limits all links, or those of one site, to about the traffic of the default workload or less. */
    void limitBandwidth() throws IOException, InterruptedException {
        applyCondition(
                context.random().nextBoolean() ? sites : context.getSite(0),
                new LinkCondition(0, 0, context.random().nextDouble(0.5, 1)));
    }

    /** Blocks the open connections of all links, or new ones too. */
    void blockTcp() throws IOException, InterruptedException {
        applyAction(sites, context.random().nextBoolean() ? "block-connections" : "tcp-mtu=0");
    }

    /** Blocks the datagrams of one site, or the large datagrams of all, while loss makes the nodes prefer datagrams. */
    void blockUdp() throws IOException, InterruptedException {
        if (context.random().nextBoolean()) {
            blockSiteUdp();
        } else {
            applyAction(sites, "udp-mtu=1200+loss=1");
        }
    }

    void limitPacketSize() throws IOException, InterruptedException {
        applyAction(sites, "mtu=1400");
    }

    private void applyAction(List<String> targets, String action) throws IOException, InterruptedException {
        applyCondition(targets, LinkCondition.parseAction(action).orElseThrow());
    }

    void limitSiteBandwidth() throws IOException, InterruptedException {
        applyAction(context.getSite(0), "bandwidth=0.5");
    }

    void blockSiteUdp() throws IOException, InterruptedException {
        applyAction(context.getSite(0), "udp-mtu=0+loss=0.1");
    }

    /** Makes the link between two sites lose 10 or 20% of its packets. */
    void degradeOneLink() throws IOException, InterruptedException {
        Set<Link> links = listLinks(context.getSite(0), context.getSite(1));
        links.addAll(listLinks(context.getSite(1), context.getSite(0)));
        context.cluster()
                .getFaults()
                .setLinkCondition(links, new LinkCondition(0, context.random().nextBoolean() ? 10 : 20, 0));
        context.waitForFaultDuration(FaultContext.LONG_FAULT, List.of());
        context.cluster().getFaults().healNetwork();
    }

    /** Makes one node slow or lossy, or stalls it in cycles. */
    void degradeNode() throws IOException, InterruptedException {
        List<ClusterFile.Node> candidates = context.cluster().resolveTargets(context.getSite(0));
        List<String> node = List.of(
                candidates.get(context.random().nextInt(candidates.size())).id());
        switch (context.random().nextInt(3)) {
            case 0 -> applyCondition(node, new LinkCondition(100, 0, 0));
            case 1 -> applyCondition(node, new LinkCondition(0, 20, 0));
            default -> stallInCycles(node);
        }
    }

    private void stallInCycles(List<String> node) throws IOException, InterruptedException {
        for (int stall = 0; stall < STALL_COUNT; stall++) {
            context.cluster().getFaults().pauseNodes(node);
            context.waitForFaultDuration(STALL_DURATION, List.of());
            context.cluster().getFaults().resumeNodes(node);
            Thread.sleep(FaultContext.SHORT_FAULT);
        }
    }

    private void applyCondition(List<String> targets, LinkCondition condition)
            throws IOException, InterruptedException {
        context.cluster().getFaults().degradeLinks(targets, condition);
        context.waitForFaultDuration(FaultContext.LONG_FAULT, List.of());
        context.cluster().getFaults().healNetwork();
    }

    private void waitAndHealPartition(Duration duration, List<String> minority)
            throws IOException, InterruptedException {
        context.waitForFaultDuration(duration, minority);
        context.cluster().getFaults().setCutLinks(Set.of());
    }

    private Set<Link> listLinks(List<String> fromSites, List<String> toSites) throws IOException {
        Set<Link> links = new HashSet<>();
        for (ClusterFile.Node from : context.cluster().resolveTargets(fromSites)) {
            context.cluster().resolveTargets(toSites).forEach(to -> links.add(new Link(from.id(), to.id())));
        }
        return links;
    }
}
