package io.sagaledger.bench.cluster;

import io.sagaledger.devcluster.ClusterFile;
import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Samples the CPU time, resident memory and disk usage of the processes on this host. */
public final class ResourceMonitor {
    /** The category of the files that grow with the retained transfers. */
    public static final String RETAINED = "retained";

    /** Counting 10,000 descriptors takes about 60 ms. */
    private static final int SAMPLES_PER_DESCRIPTOR_COUNT = 5;

    /** CPU times and written bytes are cumulative since the first sample. */
    public record Sample(
            long nodeCpuNanos,
            long proxyCpuNanos,
            long generatorCpuNanos,
            long nodeWrittenBytes,
            HostWaitTimes hostWaits,
            Map<String, Long> residentBytesBySite) {}

    private final TargetCluster cluster;
    private final Map<Long, Long> cpuNanosByPid = new HashMap<>();
    private final Map<Long, Long> writtenBytesByPid = new HashMap<>();
    private final List<Sample> samples = new ArrayList<>();
    private final List<Long> childGeneratorPids;
    private int peakDescriptorPercent;

    public ResourceMonitor(TargetCluster cluster, List<Long> childGeneratorPids) {
        this.cluster = cluster;
        this.childGeneratorPids = childGeneratorPids;
    }

    /** Returns the highest sampled use of this process's limit on open files. */
    public int getPeakDescriptorPercent() {
        return peakDescriptorPercent;
    }

    /** Called at the start of each second of the run. */
    public void recordSample() throws IOException {
        Sample sample;
        try {
            sample = readSample();
            if (samples.size() % SAMPLES_PER_DESCRIPTOR_COUNT == 0) {
                peakDescriptorPercent = Math.max(peakDescriptorPercent, (int)
                        (100 * ProcessCounters.countOwnDescriptors() / ProcessCounters.getDescriptorLimit()));
            }
        } catch (IOException exception) {
            // Without a free descriptor no file can be read. The verdict says so, and the counters catch up in a later
            // sample.
            if (samples.isEmpty() || !String.valueOf(exception.getMessage()).contains("Too many open files")) {
                throw exception;
            }
            peakDescriptorPercent = 100;
            sample = samples.getLast();
        }
        samples.add(sample);
    }

    private Sample readSample() throws IOException {
        HostWaitTimes hostWaits = HostWaitTimes.readCurrent();
        Sample previous = samples.isEmpty() ? new Sample(0, 0, 0, 0, hostWaits, Map.of()) : samples.getLast();
        long nodeCpuNanos = previous.nodeCpuNanos();
        long nodeWrittenBytes = previous.nodeWrittenBytes();
        var residentBytesBySite = new TreeMap<String, Long>();
        for (ClusterFile.Node node : cluster.getLocalNodes()) {
            nodeCpuNanos += measureCpuDelta(node.pid());
            nodeWrittenBytes += measureWrittenDelta(node.pid());
            residentBytesBySite.merge(node.site(), ProcessCounters.readResidentBytes(node.pid()), Long::sum);
        }
        long proxyCpuNanos = previous.proxyCpuNanos()
                + cluster.getLinkProxyPid().stream().map(this::measureCpuDelta).sum();
        long generatorCpuNanos = previous.generatorCpuNanos()
                + measureCpuDelta(ProcessHandle.current().pid())
                + childGeneratorPids.stream().mapToLong(this::measureCpuDelta).sum();
        return new Sample(
                nodeCpuNanos, proxyCpuNanos, generatorCpuNanos, nodeWrittenBytes, hostWaits, residentBytesBySite);
    }

    /** Returns the sample at the start of that second, or the last one. */
    public Sample getSample(int secondIndex) {
        return samples.get(Math.min(secondIndex, samples.size() - 1));
    }

    /** Returns the bytes in all local data directories, by the category of file. */
    public Map<String, Long> measureDiskUsage() throws IOException {
        var bytesByCategory = new TreeMap<String, Long>();
        for (ClusterFile.Node node : cluster.getLocalNodes()) {
            Path directory = node.dataDirectory();
            Files.walkFileTree(directory, new SimpleFileVisitor<>() {
                @Override
                public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                    bytesByCategory.merge(getCategory(directory.relativize(file)), attributes.size(), Long::sum);
                    return FileVisitResult.CONTINUE;
                }

                @Override
                public FileVisitResult visitFileFailed(Path file, IOException exception) throws IOException {
                    // A running node deletes files during the walk.
                    return exception instanceof NoSuchFileException
                            ? FileVisitResult.CONTINUE
                            : super.visitFileFailed(file, exception);
                }
            });
        }
        return bytesByCategory;
    }

    /** The WAL and the checkpoints are bounded. All other files grow with the retained transfers. */
    private static String getCategory(Path relativePath) {
        String path = relativePath.toString();
        return Stream.of("wal", "checkpoint").filter(path::contains).findFirst().orElse(RETAINED);
    }

    private long measureWrittenDelta(long pid) {
        long previousBytes = writtenBytesByPid.getOrDefault(pid, 0L);
        return writtenBytesByPid.merge(pid, ProcessCounters.readWrittenBytes(pid), Math::max) - previousBytes;
    }

    private long measureCpuDelta(long pid) {
        Optional<Duration> cpuTime =
                ProcessHandle.of(pid).flatMap(process -> process.info().totalCpuDuration());
        if (cpuTime.isEmpty()) {
            return 0;
        }
        long cpuNanos = cpuTime.get().toNanos();
        return cpuNanos - Objects.requireNonNullElse(cpuNanosByPid.put(pid, cpuNanos), 0L);
    }
}
