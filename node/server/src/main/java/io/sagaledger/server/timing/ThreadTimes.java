package io.sagaledger.server.timing;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Divides the time and the allocation of the process's threads by {@link ThreadKind} and {@link ThreadState}. The kernel and the JVM keep
 * the counts, so only a reading has a cost. Without {@code /proc} there are no times. Thread-safe.
 */
public final class ThreadTimes {
    private static final long NANOS_PER_TICK = TimeUnit.MILLISECONDS.toNanos(10);

    // Fields of a thread's stat file, counted from the one after its name.
    private static final int USER_TICKS_FIELD = 11;
    private static final int KERNEL_TICKS_FIELD = 12;

    /** In the first line of {@code /proc/stat}. */
    private static final int STEAL_TICKS_FIELD = 8;

    public record Key(ThreadKind kind, ThreadState state) {}

    private record Counters(ThreadKind kind, long userNanos, long kernelNanos, long coreWaitNanos) {}

    private final Path procDirectory;
    private final LongSupplier monotonicNanos;
    private final Map<ThreadKind, LongAdder> taskNanosByKind = new EnumMap<>(ThreadKind.class);

    // Totals of the differences between readings, so that they do not fall when a thread ends.
    private final Map<Key, Long> totalNanos = new HashMap<>();
    private final Map<ThreadKind, Long> threadNanosByKind = new EnumMap<>(ThreadKind.class);
    private final Map<ThreadKind, Long> allocatedBytesByKind = new EnumMap<>(ThreadKind.class);

    private Map<Path, Counters> countersByThread = Map.of();
    private Map<Long, Long> allocatedBytesByThread = Map.of();
    private long readingNanos;

    public ThreadTimes(Path procDirectory, LongSupplier monotonicNanos) {
        this.procDirectory = procDirectory;
        this.monotonicNanos = monotonicNanos;
        readingNanos = monotonicNanos.getAsLong();
        Stream.of(ThreadKind.values()).forEach(kind -> taskNanosByKind.put(kind, new LongAdder()));
    }

    /** Returns a task that records its duration, of which the part without CPU time is a wait for the disk. */
    public Runnable timeFileTask(ThreadKind kind, Runnable task) {
        return () -> {
            long startNanos = monotonicNanos.getAsLong();
            task.run();
            getTaskNanos(kind).add(monotonicNanos.getAsLong() - startNanos);
        };
    }

    private LongAdder getTaskNanos(ThreadKind kind) {
        return Objects.requireNonNull(taskNanosByKind.get(kind));
    }

    /** Returns the total time in each state, summed over the threads of a kind. */
    public synchronized Map<Key, Long> readTotalNanos() {
        long elapsedNanos = monotonicNanos.getAsLong() - readingNanos;
        readingNanos += elapsedNanos;
        Map<Path, Counters> previousByThread = countersByThread;
        countersByThread = readCounters();
        countersByThread.forEach((thread, current) -> {
            ThreadKind kind = current.kind();
            Counters previous = previousByThread.getOrDefault(thread, new Counters(kind, 0, 0, 0));
            addNanos(kind, ThreadState.COMPUTING, current.userNanos() - previous.userNanos());
            addNanos(kind, kind.getKernelState(), current.kernelNanos() - previous.kernelNanos());
            addNanos(kind, ThreadState.WAITING_FOR_CORE, current.coreWaitNanos() - previous.coreWaitNanos());
            threadNanosByKind.merge(kind, elapsedNanos, Long::sum);
        });
        threadNanosByKind.forEach((kind, threadNanos) -> {
            addRemainder(kind, ThreadState.WAITING_FOR_DISK, getTaskNanos(kind).sum());
            addRemainder(kind, ThreadState.IDLE, threadNanos);
        });
        return Map.copyOf(totalNanos);
    }

    /** Gives {@code state} what the kind's states other than {@link ThreadState#IDLE} leave of {@code wholeNanos}. */
    private void addRemainder(ThreadKind kind, ThreadState state, long wholeNanos) {
        long countedNanos = Stream.of(ThreadState.values())
                .filter(counted -> counted != ThreadState.IDLE || counted == state)
                .mapToLong(counted -> totalNanos.getOrDefault(new Key(kind, counted), 0L))
                .sum();
        addNanos(kind, state, wholeNanos - countedNanos);
    }

    private void addNanos(ThreadKind kind, ThreadState state, long nanos) {
        if (nanos > 0) {
            totalNanos.merge(new Key(kind, state), nanos, Long::sum);
        }
    }

    private Map<Path, Counters> readCounters() {
        List<Path> threads;
        try (Stream<Path> listing = Files.list(procDirectory.resolve("self/task"))) {
            threads = listing.toList();
        } catch (IOException _) {
            // The system has no /proc, or the process has no free descriptor.
            return countersByThread;
        }
        Map<Path, Counters> counters = new HashMap<>();
        for (Path thread : threads) {
            try {
                counters.put(
                        thread, parseCounters(readFile(thread.resolve("stat")), readFile(thread.resolve("schedstat"))));
            } catch (IOException _) {
                // The thread has just ended, or the process has no free descriptor.
                counters.compute(thread, (_, _) -> countersByThread.get(thread));
            }
        }
        return counters;
    }

    /** The kernel truncates a thread's name at any byte, so it need not be UTF-8. */
    private static String readFile(Path file) throws IOException {
        return Files.readString(file, StandardCharsets.ISO_8859_1);
    }

    private static Counters parseCounters(String status, String schedulerStatistics) {
        int nameEnd = status.lastIndexOf(')');
        String[] fields = status.substring(nameEnd + 2).split(" ", -1);
        return new Counters(
                ThreadKind.fromThreadName(status.substring(status.indexOf('(') + 1, nameEnd)),
                Long.parseLong(fields[USER_TICKS_FIELD]) * NANOS_PER_TICK,
                Long.parseLong(fields[KERNEL_TICKS_FIELD]) * NANOS_PER_TICK,
                Long.parseLong(schedulerStatistics.split(" ", -1)[1]));
    }

    public synchronized Map<ThreadKind, Long> readAllocatedBytes() {
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        Map<Long, Long> previousByThread = allocatedBytesByThread;
        allocatedBytesByThread = new HashMap<>();
        for (ThreadInfo thread : threads.getThreadInfo(threads.getAllThreadIds())) {
            long byteCount = thread == null ? -1 : threads.getThreadAllocatedBytes(thread.getThreadId());
            if (byteCount >= 0) {
                allocatedBytesByThread.put(thread.getThreadId(), byteCount);
                allocatedBytesByKind.merge(
                        ThreadKind.fromThreadName(thread.getThreadName()),
                        byteCount - previousByThread.getOrDefault(thread.getThreadId(), 0L),
                        Long::sum);
            }
        }
        return Map.copyOf(allocatedBytesByKind);
    }

    /** Returns how long the host's cores have waited for the hypervisor since its boot, or nothing if that cannot be read. */
    public OptionalLong readStealNanos() {
        try {
            String[] fields = readFile(procDirectory.resolve("stat")).split("\\s+", STEAL_TICKS_FIELD + 2);
            return OptionalLong.of(Long.parseLong(fields[STEAL_TICKS_FIELD]) * NANOS_PER_TICK);
        } catch (IOException _) {
            return OptionalLong.empty();
        }
    }
}
