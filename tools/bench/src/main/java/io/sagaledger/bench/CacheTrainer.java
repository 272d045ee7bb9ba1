package io.sagaledger.bench;

import io.sagaledger.devcluster.ClusterOptions;
import io.sagaledger.devcluster.LocalCluster;
import io.sagaledger.devcluster.NetworkProfile;
import io.sagaledger.devcluster.NodeCache;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine;

/** Records the nodes' ahead-of-time caches while a temporary cluster runs the usual traffic and loses sites (journal/aot-cache.md). */
final class CacheTrainer {
    private static final String RECORDED_NODE = "s1n1";
    private static final String LARGE_HEAP_NODE = "s3n1";
    /** With two nodes per site, a recorded one also forwards requests. */
    private static final ClusterOptions CLUSTER = new ClusterOptions(2, 20, NetworkProfile.WAN);

    private static final int RATE_PER_CORE = 600;
    private static final int MAX_RATE = 10_000;
    private static final int ACCOUNT_COUNT = 100_000;

    private CacheTrainer() {}

    static void trainCache(NodeCache cache, PrintWriter progress) throws IOException, InterruptedException {
        Path directory = cache.file().resolveSibling("");
        if (!Files.isWritable(directory)) {
            throw new IOException("directory=%s is not writable".formatted(directory));
        }
        progress.println("Training the nodes' ahead-of-time cache, which takes about a minute");
        try (LocalCluster cluster = LocalCluster.createTemporary(CLUSTER)) {
            cluster.bypassProxyWithinSites();
            cluster.recordCache(RECORDED_NODE, cache);
            cluster.recordCache(LARGE_HEAP_NODE, cache.getLargeHeapVariant());
            cluster.startNodes();
            runWorkloads(cluster);
            cache.saveRecording(cluster, RECORDED_NODE);
            cache.getLargeHeapVariant().saveRecording(cluster, LARGE_HEAP_NODE);
        }
    }

    /** Code that the training omits is still correct, but its first use discards the compiled methods around it. */
    private static void runWorkloads(LocalCluster cluster) throws IOException {
        int rate = Math.min(MAX_RATE, RATE_PER_CORE * Runtime.getRuntime().availableProcessors());
        List<String> workloads = List.of(
                "--workload=peak --participants=2 --duration-s=24 --burst-factor=3 --burst-period-ms=3000 --rate="
                        + rate
                        + " --fault=9.5:pause:s2 --fault=13:resume:s2 --fault=18.5:pause:s4 --fault=22:resume:s4",
                "--workload=storm --participants=2 --duration-s=12 --no-faults --rate=" + rate / 2,
                "--workload=peak --participants=2 --duration-s=24 --protocol=http2 --payer-skew=1 --rate=" + rate / 10,
                "--workload=scheme --participants=20 --duration-s=22 --rate=" + rate / 10,
                "--workload=scheme --protocol=iso20022 --participants=20 --duration-s=22 --rate=" + rate / 10);
        var runs = new ArrayList<CompletableFuture<String>>();
        for (String workload : workloads) {
            int runIndex = runs.size();
            runs.add(CompletableFuture.supplyAsync(
                    () -> runWorkload(cluster, runIndex, workload), Thread::startVirtualThread));
        }
        String failures =
                String.join("", runs.stream().map(CompletableFuture::join).toList());
        if (!failures.isEmpty()) {
            throw new IOException("a training workload failed:\n" + failures);
        }
    }

    /** Returns the output of a failed run, or an empty string. */
    private static String runWorkload(LocalCluster cluster, int runIndex, String workloadOptions) {
        var arguments = new ArrayList<>(List.of(workloadOptions.split(" ")));
        arguments.addAll(List.of(
                "--cluster=" + cluster.getDirectory(),
                "--output=" + cluster.getDirectory().resolve("report-%s.json".formatted(runIndex)),
                "--first-account=" + (1 + runIndex * ACCOUNT_COUNT),
                "--accounts=" + ACCOUNT_COUNT,
                "--warmup-s=0",
                "--check-fraction=0.02"));
        var output = new StringWriter();
        var writer = new PrintWriter(output);
        int exitCode = new CommandLine(new BenchCommand())
                .setOut(writer)
                .setErr(writer)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments.toArray(String[]::new));
        return exitCode == 0 ? "" : output.toString();
    }
}
