package io.sagaledger.replica;

import java.util.Locale;
import java.util.function.Consumer;

/** A replica's state and history at one instant, as two files that stay readable until {@link #close}. Belongs to the worker thread. */
public interface ShardExport {
    enum Part {
        CHECKPOINT,
        HISTORY;

        public String getFileName() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** The size of every block of a part except the last. */
    int BLOCK_BYTES = 1 << 20;

    long getSizeBytes(Part part);

    /** Reads an existing block in the background. Runs {@code onFailure} if it is damaged. */
    void readBlock(Part part, long blockIndex, Consumer<byte[]> onResult, Runnable onFailure);

    void close();
}
