package io.sagaledger.server.backup.continuous;

import io.sagaledger.archive.KeyRing;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Notices when a line leaves the node's key file. An abandoned upload with that key can still take effect at any later time, and replace the
 * object that its retry has stored. A base that follows the removal needs no such object.
 */
final class KeyRemovalMonitor {
    private final Path keyFile;
    private final LongSupplier logClock;
    private @Nullable KeyRing lastKeys;
    private volatile long lastRemovalMillis;

    KeyRemovalMonitor(Path keyFile, LongSupplier logClock) {
        this.keyFile = keyFile;
        this.logClock = logClock;
    }

    /** Blocks. Thread-safe. */
    synchronized void pollKeyFile() {
        KeyRing keys;
        try {
            keys = KeyRing.readFrom(keyFile);
        } catch (IOException _) {
            // Every request to the archive reports this error.
            return;
        }
        if (lastKeys != null && !keys.containsAll(lastKeys)) {
            lastRemovalMillis = logClock.getAsLong();
        }
        lastKeys = keys;
    }

    /** Returns the log time at which the last removal was noticed, or 0. Does not block. */
    long getLastRemovalMillis() {
        return lastRemovalMillis;
    }
}
