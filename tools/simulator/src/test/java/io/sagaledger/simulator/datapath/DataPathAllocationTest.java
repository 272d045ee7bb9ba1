package io.sagaledger.simulator.datapath;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataPathAllocationTest {
    /** Holds without escape analysis, with which the workers allocate about 7,000 B. Lower it with each gain. */
    private static final long MAX_BYTES_PER_SAGA = 9_000;

    private static final int SAGAS_PER_CYCLE = 200;

    @Test
    void boundsWhatTheWorkersOfAllSitesAllocateForASaga(@TempDir Path directory) throws IOException {
        try (var cluster = new WorkerCluster(directory, 10, 2, 8_000_000)) {
            var load = new RowLoad(cluster, 1_000);
            runCycles(load, 150);
            long startBytes = cluster.allocatedBytes;
            long startCount = load.completedCount;

            runCycles(load, 100);

            long sagaCount = load.completedCount - startCount;
            assertThat(sagaCount).isGreaterThan(90 * SAGAS_PER_CYCLE);
            assertThat((cluster.allocatedBytes - startBytes) / sagaCount).isLessThan(MAX_BYTES_PER_SAGA);
            load.drain();
        }
    }

    private static void runCycles(RowLoad load, int cycleCount) {
        for (int cycle = 0; cycle < cycleCount; cycle++) {
            load.runCycle(SAGAS_PER_CYCLE);
        }
    }
}
