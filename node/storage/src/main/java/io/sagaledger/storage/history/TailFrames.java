package io.sagaledger.storage.history;

import io.sagaledger.storage.block.OpenBlock;
import java.util.ArrayDeque;
import java.util.List;

/**
 * The newest stored blocks in their unencoded form, while readers follow the end of the history. Every node of the site scans those records
 * for its event streams, and would otherwise read and decode each block again. Belongs to the worker thread.
 */
final class TailFrames {
    /** Events are read every 100 ms, and only once their credits have committed. */
    private static final long MAX_AGE_MILLIS = 500;

    private static final int MAX_FRAME_COUNT = 128;

    /** A scan that starts further from the end, such as that of an export, does not follow the history. */
    private static final long MAX_FOLLOWER_DISTANCE_BYTES = 2 << 20;

    private static final int FOLLOWER_TIMEOUT_SECONDS = 2;

    private record TimedFrame(Frame frame, long timeMillis) {}

    private final ArrayDeque<TimedFrame> timedFrames = new ArrayDeque<>();

    /** The frames of {@code timedFrames}. Immutable, because views share it. */
    private List<Frame> frames = List.of();

    private int remainingSeconds;
    private boolean hasGrownInSecond;

    /** Returns the frames in ascending order of their offsets. */
    List<Frame> getFrames() {
        return frames;
    }

    void recordScan(long distanceBytes) {
        remainingSeconds = distanceBytes <= MAX_FOLLOWER_DISTANCE_BYTES ? FOLLOWER_TIMEOUT_SECONDS : remainingSeconds;
    }

    /** Keeps {@code records}, which have been stored from {@code offset} to {@code endOffset}, if a reader follows. They must then not change. */
    boolean tryAddBlock(long offset, long endOffset, OpenBlock records, long timeMillis) {
        if (remainingSeconds == 0) {
            return false;
        }
        while (timedFrames.size() == MAX_FRAME_COUNT
                || (!timedFrames.isEmpty() && timeMillis - timedFrames.element().timeMillis() > MAX_AGE_MILLIS)) {
            timedFrames.remove();
        }
        timedFrames.add(new TimedFrame(new Frame(offset, endOffset, records.getPrefix()), timeMillis));
        frames = timedFrames.stream().map(TimedFrame::frame).toList();
        hasGrownInSecond = true;
        return true;
    }

    void advanceSecond() {
        remainingSeconds = Math.max(0, remainingSeconds - 1);
        if (!hasGrownInSecond) {
            clear();
        }
        hasGrownInSecond = false;
    }

    void clear() {
        timedFrames.clear();
        frames = List.of();
    }
}
