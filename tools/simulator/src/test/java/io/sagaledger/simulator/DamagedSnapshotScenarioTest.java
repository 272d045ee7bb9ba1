package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;
import static io.sagaledger.simulator.runtime.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.simulator.cluster.SimulatedNode;
import io.sagaledger.simulator.runtime.TraceEvent;
import org.junit.jupiter.api.Test;

class DamagedSnapshotScenarioTest {
    /** Replays one installation with a bit flip at ever earlier times before its end, so that one follows the verification. */
    @Test
    void survivesABitFlipInAVerifiedSnapshot() {
        Scenario undamaged = restartLaggingNode();
        undamaged.runUntil(() -> countInstallations(undamaged) > 0, Scenario.TIMEOUT_NANOS);
        long installedNanos = undamaged.cluster.getScheduler().getNowNanos();
        undamaged.runFor(10 * SECOND);
        long expectedCount = countInstallations(undamaged);

        int flipCount = 0;
        for (long leadNanos = MILLISECOND; leadNanos <= 32 * MILLISECOND; leadNanos *= 2) {
            Scenario scenario = restartLaggingNode();
            scenario.runFor(
                    installedNanos - leadNanos - scenario.cluster.getScheduler().getNowNanos());
            if (flipSnapshotBits(scenario.getNode("s1n1"))) {
                flipCount++;
                scenario.runUntil(() -> countInstallations(scenario) >= expectedCount, Scenario.TIMEOUT_NANOS);
                assertThat(scenario.cluster.getTrace().getCount(TraceEvent.STORAGE_FAILED))
                        .isZero();
                scenario.close();
            }
        }
        assertThat(flipCount).isPositive();
    }

    private static long countInstallations(Scenario scenario) {
        return scenario.cluster.getTrace().getCount(TraceEvent.SNAPSHOT_INSTALLED);
    }

    /** Flips many bits, because much of a small file is a header that the node has already read. Returns whether there was a snapshot. */
    private static boolean flipSnapshotBits(SimulatedNode node) {
        boolean found = false;
        for (int count = 0; count < 100; count++) {
            found = node.flipRandomBit(path -> path.endsWith("checkpoint.tmp")).isPresent();
        }
        return found;
    }

    private static Scenario restartLaggingNode() {
        var scenario = new Scenario(5);
        var load = new FixedRateLoad(scenario, "s3n1", "s4n1", "s5n1");
        scenario.getNode("s1n1").crashProcess();
        scenario.runFor(10 * SECOND);
        load.stopSubmitting();
        scenario.getNode("s1n1").startProcess();
        return scenario;
    }
}
