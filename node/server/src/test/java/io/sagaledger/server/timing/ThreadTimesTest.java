package io.sagaledger.server.timing;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ThreadTimesTest {
    private static final long MILLISECOND = 1_000_000;

    private final Path directory;
    private final ThreadTimes times;
    private long nowNanos;

    ThreadTimesTest(@TempDir Path directory) {
        this.directory = directory;
        times = new ThreadTimes(directory, () -> nowNanos);
    }

    @Test
    void dividesElapsedTimeOfEachKindAmongStates() throws IOException {
        writeThread(1, "cycle-3-1", 300, 100, 50);
        writeThread(2, "cycle-3-2", 100, 100, 0);
        writeThread(3, "wal-5-1", 20, 80, 10);
        times.timeFileTask(ThreadKind.WAL, () -> nowNanos += 400 * MILLISECOND).run();
        nowNanos = 1000 * MILLISECOND;

        assertThat(readMillis(ThreadKind.CYCLE))
                .isEqualTo(Map.of("computing", 400L, "sending", 200L, "waiting_for_core", 50L, "idle", 1350L));
        assertThat(readMillis(ThreadKind.WAL))
                .isEqualTo(Map.of(
                        "computing",
                        20L,
                        "syncing",
                        80L,
                        "waiting_for_core",
                        10L,
                        "waiting_for_disk",
                        290L,
                        "idle",
                        600L));
    }

    @Test
    void keepsTimeOfThreadThatHasEnded() throws IOException {
        writeThread(1, "C2 CompilerThre", 300, 100, 0);
        times.readTotalNanos();
        Files.move(directory.resolve("self/task/1"), directory.resolve("ended"));
        writeThread(2, "C2 Compiler) (", 50, 0, 0);

        assertThat(readMillis(ThreadKind.COMPILER)).containsEntry("computing", 450L);
    }

    @Test
    void readsStealAndNothingWithoutProcFiles() throws IOException {
        assertThat(times.readTotalNanos()).isEmpty();
        assertThat(times.readStealNanos()).isEmpty();

        Files.writeString(directory.resolve("stat"), "cpu  1 2 3 4 5 6 7 8 9 10\ncpu0 1 2 3 4 5 6 7 4 9 10\n");

        assertThat(times.readStealNanos()).hasValue(80 * MILLISECOND);
    }

    @Test
    void countsAllocationByKindOfThread() {
        var allocatedBytes = new CompletableFuture<Long>();
        Thread.ofPlatform().name("approval-1-1").start(() -> {
            long bytesBefore = times.readAllocatedBytes().getOrDefault(ThreadKind.APPROVAL, 0L);
            byte[] array = new byte[8 << 20];
            long bytesAfter = times.readAllocatedBytes().getOrDefault(ThreadKind.APPROVAL, 0L);
            allocatedBytes.complete(bytesAfter - bytesBefore - array.length);
        });

        assertThat(allocatedBytes.join()).isBetween(0L, 4L << 20);
    }

    private void writeThread(int id, String name, long userMillis, long kernelMillis, long waitMillis)
            throws IOException {
        Path thread = Files.createDirectories(directory.resolve("self/task/" + id));
        Files.writeString(
                thread.resolve("stat"),
                "%d (%s) S 1 1 1 0 -1 0 0 0 0 0 %d %d 0 0 20\n"
                        .formatted(id, name, userMillis / 10, kernelMillis / 10));
        Files.writeString(thread.resolve("schedstat"), "0 %d 0\n".formatted(waitMillis * MILLISECOND));
    }

    private Map<String, Long> readMillis(ThreadKind kind) {
        Map<String, Long> millisByState = new TreeMap<>();
        times.readTotalNanos().forEach((key, nanos) -> {
            if (key.kind() == kind) {
                millisByState.put(key.state().getLabel(), nanos / MILLISECOND);
            }
        });
        return millisByState;
    }
}
