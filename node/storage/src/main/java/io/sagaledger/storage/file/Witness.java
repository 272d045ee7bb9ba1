package io.sagaledger.storage.file;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Stores a synced WAL position outside the data directory, so that a restored copy of the directory is
 * recognized. A node has one that is written at every sync and may be lost at a reboot, and a disk witness that is written every second.
 */
public interface Witness {
    /** Stores nothing. */
    Witness NONE = new Witness() {
        @Override
        public @Nullable Mark readMark() {
            return null;
        }

        @Override
        public void writeMark(Mark mark) {}
    };

    /** A WAL position and the nonce of the process run that wrote it. */
    record Mark(long bootNonce, long position) {}

    /** Returns the last mark written, or null if there is none. */
    @Nullable
    Mark readMark() throws IOException;

    /** Replaces the mark atomically. */
    void writeMark(Mark mark) throws IOException;
}
