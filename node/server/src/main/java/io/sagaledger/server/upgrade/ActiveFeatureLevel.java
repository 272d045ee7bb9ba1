package io.sagaledger.server.upgrade;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.gateway.Release;
import io.sagaledger.replica.FeatureLevelConfig;
import io.sagaledger.replica.UnsupportedFeatureLevelException;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.storage.file.ChecksummedFile;
import io.sagaledger.storage.file.StorageFileSystem;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The highest feature level that this node knows its cluster to use. The data directory keeps it, so that a release which lacks that level
 * refuses to start before it reads the WAL or answers a peer. Thread-safe.
 */
public final class ActiveFeatureLevel {
    private static final Logger LOG = LoggerFactory.getLogger(ActiveFeatureLevel.class);
    private static final String FILE_NAME = "feature-level";
    private static final int MAX_FILE_BYTES = 4096;

    private final Release release;
    private final int initialLevel;
    private volatile int level;
    private @Nullable ChecksummedFile file;

    /** Throws {@link UnsupportedFeatureLevelException} if {@code release} lacks {@code initialLevel}, at which the cluster was created. */
    public ActiveFeatureLevel(Release release, int initialLevel) {
        this.release = release;
        this.initialLevel = initialLevel;
        level = initialLevel;
        checkSupported("initial_feature_level");
    }

    /**
     * Reads the level of a locked data directory, and throws {@link UnsupportedFeatureLevelException} if the release lacks it. Raises it to
     * {@link FeatureLevel#OLDEST_WRITTEN}, so that no earlier release opens what this one writes from now on.
     */
    public synchronized void loadLevel(StorageFileSystem fileSystem) throws IOException {
        file = new ChecksummedFile(fileSystem, FILE_NAME);
        ByteReader stored = file.readContent(MAX_FILE_BYTES);
        if (stored != null) {
            level = Math.max(level, stored.readInt());
            checkSupported("data directory " + fileSystem);
        }
        storeLevel(FeatureLevel.OLDEST_WRITTEN);
    }

    public int getLevel() {
        return level;
    }

    public FeatureLevelConfig createReplicaConfig() {
        return new FeatureLevelConfig(release.minFeatureLevel(), release.maxFeatureLevel(), initialLevel);
    }

    public byte[] encodeDescription(long recoveryId) {
        return getDescription(recoveryId).encode();
    }

    NodeDescription getDescription(long recoveryId) {
        return new NodeDescription(release, level, recoveryId);
    }

    /** Stores {@code reportedLevel} if it is higher, and then throws {@link UnsupportedFeatureLevelException} if the release lacks it. */
    public void raiseLevel(int reportedLevel) {
        try {
            storeLevel(reportedLevel);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        checkSupported("its other nodes");
    }

    /** Stores the level that {@code error} reports as unsupported, if any. A lost write only means a second detection. */
    public void recordError(Throwable error) {
        if (error instanceof UnsupportedFeatureLevelException unsupported) {
            try {
                storeLevel(unsupported.getLevel());
            } catch (IOException exception) {
                error.addSuppressed(exception);
            }
        }
    }

    private synchronized void storeLevel(int newLevel) throws IOException {
        if (newLevel > level) {
            ByteWriter writer = new ByteWriter();
            writer.writeInt(newLevel);
            Objects.requireNonNull(file).replaceContent(writer);
            level = newLevel;
            LOG.info("The cluster uses feature_level={}", newLevel);
        }
    }

    /** The level is a lower bound, so only the replicas can tell that their data is too old for the release. */
    private void checkSupported(String source) {
        if (level > release.maxFeatureLevel()) {
            throw new UnsupportedFeatureLevelException(
                    level,
                    "the cluster uses feature_level=%d according to %s, but version=%s supports levels %d to %d; install a release that supports it"
                            .formatted(
                                    level,
                                    source,
                                    release.version(),
                                    release.minFeatureLevel(),
                                    release.maxFeatureLevel()));
        }
    }
}
