package io.sagaledger.storage.snapshotcopy;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.storage.task.TaskScope;
import java.io.IOException;
import java.util.List;

/**
 * A byte range to copy from a peer. The callbacks run in {@code scope} on the history queue.
 *
 * @param sourceNodes the peers to ask; the next one is used when one stalls or lacks the data
 */
record Download(
        Resource resource,
        long startPosition,
        long endPosition,
        List<Integer> sourceNodes,
        TaskScope scope,
        ChunkSink sink,
        Completion completion) {
    /** Receives each chunk once, in any order. */
    @FunctionalInterface
    interface ChunkSink {
        void acceptChunk(long position, ByteReader content) throws IOException;
    }

    /** Runs once, after the last call of the sink. */
    @FunctionalInterface
    interface Completion {
        /** All chunks before {@code reachedPosition} were delivered, also if the download failed. */
        void onFinished(boolean succeeded, long reachedPosition) throws IOException;
    }
}
