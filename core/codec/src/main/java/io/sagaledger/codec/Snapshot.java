package io.sagaledger.codec;

import java.util.function.Consumer;

/** An immutable view of state that another thread can serialize while the original keeps changing. */
@FunctionalInterface
public interface Snapshot {
    /**
     * Passes the state to {@code chunkSink} in chunks of about 1 MiB at most. The sink does not retain the writer. A
     * snapshot releases its memory as it writes, so it can be written only once.
     */
    void writeChunks(Consumer<ByteWriter> chunkSink);
}
