package io.sagaledger.devcluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/** Stops and continues processes in short random cycles. */
final class ProcessThrottler implements AutoCloseable {
    /** At 60%, a process is stopped for 20 to 60 ms and then runs for 13 to 40 ms. */
    private static final long MEAN_CYCLE_MICROS = 66_667;

    private final Map<Long, Thread> threadsByProcessId = new HashMap<>();

    /** Replaces any earlier throttle of the same processes. */
    synchronized void applyThrottle(Throttle throttle) {
        for (long processId : throttle.processIds()) {
            Thread previous = threadsByProcessId.remove(processId);
            if (previous != null) {
                previous.interrupt();
            }
            if (throttle.stoppedPercent() > 0) {
                ProcessHandle.of(processId)
                        .ifPresent(process -> threadsByProcessId.put(
                                processId,
                                Thread.ofPlatform()
                                        .daemon()
                                        .name("throttle")
                                        .start(() -> runCycles(process, throttle.stoppedPercent()))));
            }
        }
    }

    /** The shell's built-in {@code kill} needs no process per signal. Its trap continues {@code process} even if this one is killed. */
    private static void runCycles(ProcessHandle process, int stoppedPercent) {
        try (Writer shell = new ProcessBuilder("sh")
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start()
                .outputWriter()) {
            shell.write("trap 'kill -CONT " + process.pid() + "' EXIT\n");
            while (process.isAlive()) {
                runPhase(shell, "kill -STOP " + process.pid(), stoppedPercent);
                runPhase(shell, "kill -CONT " + process.pid(), 100 - stoppedPercent);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        } catch (InterruptedException _) {
            // The throttle has ended.
        }
    }

    private static void runPhase(Writer shell, String command, int cyclePercent)
            throws IOException, InterruptedException {
        shell.write(command + "\n");
        shell.flush();
        long meanNanos = MEAN_CYCLE_MICROS * 10 * cyclePercent;
        Thread.sleep(Duration.ofNanos(ThreadLocalRandom.current().nextLong(meanNanos / 2, meanNanos * 3 / 2)));
    }

    @Override
    public synchronized void close() {
        threadsByProcessId.values().forEach(Thread::interrupt);
        threadsByProcessId.clear();
    }
}
