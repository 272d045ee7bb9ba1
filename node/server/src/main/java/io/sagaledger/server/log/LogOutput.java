package io.sagaledger.server.log;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/** Passes log output to a thread of its own, and drops it when too much is waiting, so that a blocked reader blocks no caller. */
public final class LogOutput extends OutputStream {
    static final int MAX_QUEUED_BYTES = 1 << 20;

    /** An idle output cycles this often, so that the watchdog can tell it from a blocked one. */
    private static final long IDLE_CYCLE_MILLIS = 200;

    private final PrintStream target;
    private final LogFormat format;
    private final ByteArrayOutputStream queued = new ByteArrayOutputStream();
    private final LongAdder cycleCount = new LongAdder();

    private long droppedBytes;
    private boolean writing;

    private LogOutput(PrintStream target, LogFormat format) {
        this.format = format;
        this.target = target;
    }

    public static LogOutput start(PrintStream target, LogFormat format) {
        LogOutput output = new LogOutput(target, format);
        Thread.ofPlatform().name("log").daemon().start(output::copyOutput);
        return output;
    }

    @Override
    public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public synchronized void write(byte[] bytes, int offset, int length) {
        if (queued.size() >= MAX_QUEUED_BYTES) {
            droppedBytes += length;
        } else {
            queued.write(bytes, offset, length);
            notifyAll();
        }
    }

    /** Returns a number that keeps rising unless the target blocks. */
    public long getCycleCount() {
        return cycleCount.sum();
    }

    /** Waits until the target has all output so far, or for {@code timeout}. */
    public synchronized void awaitWritten(Duration timeout) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        try {
            while ((writing || queued.size() > 0) && System.nanoTime() < deadlineNanos) {
                TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void copyOutput() {
        try {
            while (true) {
                target.writeBytes(takeOutput());
                target.flush();
                cycleCount.increment();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    @SuppressWarnings("WaitNotInLoop") // The caller loops, and an empty result counts as a cycle.
    private synchronized byte[] takeOutput() throws InterruptedException {
        writing = false;
        notifyAll();
        if (queued.size() == 0) {
            wait(IDLE_CYCLE_MILLIS);
        }
        if (droppedBytes > 0) {
            queued.writeBytes(format.formatOutputWarning("The log output was blocked: dropped_bytes=" + droppedBytes)
                    .getBytes(StandardCharsets.UTF_8));
            droppedBytes = 0;
        }
        byte[] bytes = queued.toByteArray();
        queued.reset();
        writing = true;
        return bytes;
    }
}
