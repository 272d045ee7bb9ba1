package io.sagaledger.checker.fault;

import io.sagaledger.checker.history.FaultInterval;
import io.sagaledger.checker.history.HistoryFile;
import io.sagaledger.checker.history.Micros;
import io.sagaledger.devcluster.LocalCluster;
import java.time.Duration;
import java.util.List;
import java.util.Random;

/**
 * What one injection of a fault works with.
 *
 * @param sites all sites; a fault takes its targets from the front
 */
record FaultContext(
        Fault fault,
        List<String> sites,
        Random random,
        LocalCluster cluster,
        NodeSupervisor supervisor,
        HistoryFile history) {
    static final Duration LONG_FAULT = Duration.ofSeconds(10);
    static final Duration SHORT_FAULT = Duration.ofSeconds(3);

    List<String> getSite(int index) {
        return List.of(sites.get(index));
    }

    /** Leaves the current fault in effect for {@code duration}, during which three sites must make progress. */
    void waitForFaultDuration(Duration duration, List<String> minoritySites) throws InterruptedException {
        long startMicros = Micros.readClock();
        Thread.sleep(duration);
        history.appendEvent(
                new FaultInterval(fault + " " + sites, startMicros, Micros.readClock(), minoritySites, true));
    }

    /** Records that there was no majority from {@code startMicros} until now. */
    void recordOutage(long startMicros) {
        history.appendEvent(new FaultInterval(fault + " " + sites, startMicros, Micros.readClock(), List.of(), false));
    }

    Duration generateDuration(int minMillis, int maxMillis) {
        return Duration.ofMillis(random.nextInt(minMillis, maxMillis));
    }
}
