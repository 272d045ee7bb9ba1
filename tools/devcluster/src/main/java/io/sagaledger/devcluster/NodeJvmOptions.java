package io.sagaledger.devcluster;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** Sizes the JVMs of nodes that share one host. */
final class NodeJvmOptions {
    private static final long MAX_YOUNG_MEBIBYTES = 384;

    private NodeJvmOptions() {}

    /** Divides half of the host's memory among {@code nodeCount} nodes. */
    static long computeMaxHeapMebibytes(int nodeCount) {
        long hostBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return Math.clamp((hostBytes >> 20) / 2 / nodeCount, 512, 16_384);
    }

    /** Returns the JVM options for one of {@code nodeCount} nodes that share this host. */
    static List<String> createNodeOptions(int nodeCount) {
        var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        long heapMebibytes = computeMaxHeapMebibytes(nodeCount);
        int processorCount = Math.max(2, 2 * system.getAvailableProcessors() / nodeCount);
        List<String> options = new ArrayList<>(List.of(
                "-Xmx" + heapMebibytes + "m",

                // A young generation of constant size reuses its pages, so a collection seldom waits for page faults.
                "-Xmn" + Math.min(MAX_YOUNG_MEBIBYTES, heapMebibytes / 8) + "m",
                "-XX:ActiveProcessorCount=" + processorCount));
        options.addAll(readOptions("node"));
        if (system.getName().equals("Linux")) {
            options.addAll(readOptions("node-linux"));
        }
        if (system.getArch().equals("amd64")) {
            options.addAll(readOptions("node-x86_64"));
        }
        if (2 * system.getAvailableProcessors() < nodeCount) {
            // The optimizing compilers of all nodes would take the few cores for minutes.
            options.add("-XX:TieredStopAtLevel=1");
        }
        Arrays.stream(System.getenv()
                        .getOrDefault("SAGALEDGER_NODE_JAVA_OPTIONS", "")
                        .split(" "))
                .filter(option -> !option.isEmpty())
                .forEach(options::add);
        return options;
    }

    static List<String> readOptions(String name) {
        try (InputStream input =
                Objects.requireNonNull(NodeJvmOptions.class.getResourceAsStream("/jvm/" + name + ".options"))) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> line.startsWith("-"))
                    .toList();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
