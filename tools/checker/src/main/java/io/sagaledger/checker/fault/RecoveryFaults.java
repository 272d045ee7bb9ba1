package io.sagaledger.checker.fault;

import io.sagaledger.checker.history.Micros;
import java.io.IOException;
import java.util.List;
import java.util.Set;

/** Faults after which the sites must recover while others stay away. None loses an acknowledged write. */
record RecoveryFaults(FaultContext context) {
    /** Stops one site, reboots {@code rebootedSiteCount} others, and requires service before the first returns. */
    void rebootWithSiteDown(int rebootedSiteCount) throws IOException, InterruptedException {
        NodeSupervisor supervisor = context.supervisor();
        List<String> sites = context.sites();
        List<String> stoppedSites = sites.subList(0, 1 + rebootedSiteCount);
        long startMicros = Micros.readClock();
        supervisor.killNodes(stoppedSites);
        context.cluster().getFaults().deleteWitnesses(stoppedSites);
        supervisor.startNodes(stoppedSites.subList(1, stoppedSites.size()));
        context.recordOutage(startMicros);

        supervisor.waitUntilRecovered(sites.subList(1, sites.size()));
        context.waitForFaultDuration(FaultContext.SHORT_FAULT, List.of());
        supervisor.startNodes(context.getSite(0));
    }

    /**
     * Sites 0, 1 and 2 commit alone. Then site 0 loses its disks and is forced to recover without sites 1 and 3. Site 2 has every
     * acknowledged write, so all promises must hold in the new generation and when the absent sites return.
     */
    void forceRecovery() throws IOException, InterruptedException {
        NodeSupervisor supervisor = context.supervisor();
        List<String> sites = context.sites();
        List<String> absentSites = List.of(sites.get(1), sites.get(3));
        context.cluster().getFaults().partitionNodes(sites.subList(3, 5));
        context.waitForFaultDuration(FaultContext.SHORT_FAULT, sites.subList(3, 5));

        long startMicros = Micros.readClock();
        supervisor.killNodes(absentSites);
        supervisor.destroyNodes(context.getSite(0));
        context.cluster().getFaults().setCutLinks(Set.of());
        supervisor.startNodes(context.getSite(0));
        supervisor.waitUntilBlocked(context.getSite(0));
        context.cluster()
                .runCommand(List.of(
                        "cluster",
                        "force-recovery",
                        "--accept-data-loss",
                        "--cluster=" + context.cluster().getDirectory()));
        context.recordOutage(startMicros);

        supervisor.waitUntilRecovered(List.of(sites.get(0), sites.get(2), sites.get(4)));
        context.waitForFaultDuration(FaultContext.SHORT_FAULT, List.of());
        supervisor.startNodes(absentSites);
    }
}
