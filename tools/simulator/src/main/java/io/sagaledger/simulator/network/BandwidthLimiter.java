package io.sagaledger.simulator.network;

import static io.sagaledger.simulator.runtime.Nanos.SECOND;

import io.sagaledger.simulator.runtime.Scheduler;
import java.util.ArrayDeque;

/** The send queue of one link. Under a limit it transmits one frame at a time, and otherwise each frame at once. */
final class BandwidthLimiter {
    private static final long UNLIMITED = 0;

    private record QueuedFrame(int byteCount, Runnable transmission) {}

    private final Scheduler scheduler;
    private final ArrayDeque<QueuedFrame> frames = new ArrayDeque<>();
    private long bytesPerSecond = UNLIMITED;
    private long offeredBytes;

    /** Invalidates the timer of a frame that was transmitted early. */
    private long generation;

    BandwidthLimiter(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    void enqueueFrame(int byteCount, Runnable transmission) {
        offeredBytes += byteCount;
        if (bytesPerSecond == UNLIMITED) {
            transmission.run();
            return;
        }
        frames.add(new QueuedFrame(byteCount, transmission));
        if (frames.size() == 1) {
            scheduleFirstFrame();
        }
    }

    void setLimit(long newBytesPerSecond) {
        bytesPerSecond = newBytesPerSecond;
    }

    void removeLimit() {
        bytesPerSecond = UNLIMITED;
        generation++;
        while (!frames.isEmpty()) {
            frames.remove().transmission().run();
        }
    }

    long getOfferedBytes() {
        return offeredBytes;
    }

    private void scheduleFirstFrame() {
        long expectedGeneration = generation;
        scheduler.scheduleTask(frames.element().byteCount() * SECOND / bytesPerSecond, () -> {
            if (generation == expectedGeneration) {
                frames.remove().transmission().run();
                if (!frames.isEmpty()) {
                    scheduleFirstFrame();
                }
            }
        });
    }
}
