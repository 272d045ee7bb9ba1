package io.sagaledger.server.backup;

import io.sagaledger.model.Retention;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Determines the retention of a restored cluster. */
final class RestoredRetention {
    /** Keys that are remembered too long cost memory, and keys that are forgotten too early pay twice. */
    private static final Duration UNKNOWN_KEY_PERIOD = Duration.ofDays(90);

    private RestoredRetention() {}

    /**
     * Returns the retention of the source cluster, or one that is likely to be longer if the backup does not record it.
     *
     * @param replicated the setting in the backup's control shard
     * @param oldestFileAge the age, at the cut, of the oldest complete history file, which had therefore not expired
     */
    static Retention findSourceRetention(
            BackupManifest manifest, @Nullable Retention replicated, Duration oldestFileAge) {
        if (replicated != null) {
            return replicated;
        }
        if (manifest.configuration() != null) {
            return Retention.createDefault(manifest.getCarriedSettings().getRetentionHours());
        }
        int keyHours = Math.toIntExact(Math.max(
                UNKNOWN_KEY_PERIOD.toHours(), oldestFileAge.plusHours(1).toHours()));
        return new Retention(keyHours, keyHours, Retention.FOREVER, 0, 0, false);
    }
}
