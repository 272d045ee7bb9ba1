package io.sagaledger.storage.file;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Stores the node's last synced WAL position outside the data directory, so that a restored copy of the directory is
 * recognized. It survives a crash of the process, and may be lost when the host reboots.
 */
public interface Witness {
    /** A WAL position and the nonce of the process run that wrote it. */
    record Mark(long bootNonce, long position) {}

    /** Returns the last mark written, or null if there is none. */
    @Nullable
    Mark readMark() throws IOException;

    /** Replaces the mark atomically. */
    void writeMark(Mark mark) throws IOException;
}
