package io.sagaledger.checker.fault;

import io.sagaledger.devcluster.ClusterFile;
import io.sagaledger.devcluster.Link;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Partitions between sites. Clients and the approval endpoint reach every side. */
final class NetworkFaults {
    private static final Duration PARTITION_DURATION = Duration.ofSeconds(8);
    private static final int FLAP_COUNT = 5;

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
