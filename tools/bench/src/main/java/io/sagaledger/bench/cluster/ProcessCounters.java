package io.sagaledger.bench.cluster;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Reads a process's counters from {@code /proc}. Each is 0 if the process has ended or the system has no {@code /proc}. */
public final class ProcessCounters {
    private static final long BYTES_PER_KIBIBYTE = 1024;

    private ProcessCounters() {}

    /** Returns this process's limit on open files. */
    public static long getDescriptorLimit() {
        return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                ? system.getMaxFileDescriptorCount()
                : Long.MAX_VALUE;
    }

    static long countOwnDescriptors() throws IOException {
        Path directory = Path.of("/proc/self/fd");
        if (!Files.exists(directory)) {
            return 0;
        }
        try (Stream<Path> descriptors = Files.list(directory)) {
            return descriptors.count();
        }
    }

    static long readResidentBytes(long pid) {
        return readCounter(pid, "status", "VmRSS:") * BYTES_PER_KIBIBYTE;
    }

    /** Returns the bytes that the process has passed to the block layer, or dirtied in the page cache, since its start. */
    static long readWrittenBytes(long pid) {
        return readCounter(pid, "io", "write_bytes:");
    }

    private static long readCounter(long pid, String fileName, String label) {
        try {
            return Files.readAllLines(Path.of("/proc", Long.toString(pid), fileName)).stream()
                    .filter(line -> line.startsWith(label))
                    .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                    .sum();
        } catch (IOException _) {
            return 0;
        }
    }
}
