package io.sagaledger.simulator.datapath;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Prints what the workers of all five sites need per saga. The arguments are an empty directory, the sagas per shard and cycle, the round count, and optionally {@code aliases} and {@code ids}. */
public final class DataPathBenchmark {
    private static final int SHARD_COUNT = 10;
    private static final int NODES_PER_SITE = 2;
    private static final int ACCOUNT_COUNT = 2_000_000;
    private static final int SAGAS_PER_ROUND = 200_000;
    private static final long CYCLE_NANOS = 8_000_000;

    private DataPathBenchmark() {}

    public static void main(String[] arguments) throws IOException {
        int sagasPerCycle = SHARD_COUNT * Integer.parseInt(arguments[1]);
        try (var cluster = new WorkerCluster(Path.of(arguments[0]), SHARD_COUNT, NODES_PER_SITE, CYCLE_NANOS)) {
            var load = new RowLoad(cluster, ACCOUNT_COUNT);
            load.sendsTransactionIds = List.of(arguments).contains("ids");
            if (List.of(arguments).contains("aliases")) {
                load.createAliases();
            }

            for (int round = 1; round <= Integer.parseInt(arguments[2]); round++) {
                cluster.cpuNanos = 0;
                cluster.allocatedBytes = 0;
                cluster.logBytes = 0;
                load.completedCount = 0;
                while (load.completedCount < SAGAS_PER_ROUND) {
                    load.runCycle(sagasPerCycle);
                }
                System.out.printf(
                        "round %d: %.2f us, %d B allocated, %d B of log per saga%n",
                        round,
                        cluster.cpuNanos / 1e3 / load.completedCount,
                        cluster.allocatedBytes / load.completedCount,
                        cluster.logBytes / load.completedCount);
            }
            load.drain();
        }
    }
}
