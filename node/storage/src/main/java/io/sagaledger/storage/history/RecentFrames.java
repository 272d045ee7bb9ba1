package io.sagaledger.storage.history;

import io.sagaledger.storage.block.OpenBlock;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The stored frames that the worker has read last. Most reads follow their write at once, so each block gets many, which then share its
 * decoded directory. Belongs to the worker thread.
 */
final class RecentFrames {
    /** Holds the blocks of 400 ms at 10,000 transfers/s per shard. */
    private static final int CAPACITY = 32;

    /** Apart from the frames, so that a search reads only the one that it finds. */
    private final long[] offsets = new long[CAPACITY];

    private final @Nullable Frame[] frames = new Frame[CAPACITY];
    private int nextIndex;

    @Nullable
    Frame findFrame(long recordOffset) {
        for (int index = 0; index < CAPACITY; index++) {
            if (Long.compareUnsigned(recordOffset - offsets[index], OpenBlock.MAX_RECORD_COUNT) < 0) {
                Frame frame = frames[index];
                if (frame != null && frame.containsOffset(recordOffset)) {
                    return frame;
                }
            }
        }
        return null;
    }

    /** Replaces the frame that was added first. */
    void addFrame(Frame frame) {
        offsets[nextIndex] = frame.offset();
        frames[nextIndex] = frame;
        nextIndex = (nextIndex + 1) % CAPACITY;
    }

    void clear() {
        Arrays.fill(frames, null);
    }
}
