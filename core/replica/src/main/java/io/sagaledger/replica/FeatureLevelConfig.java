package io.sagaledger.replica;

import io.sagaledger.replica.machine.FeatureLevel;

/**
 * The {@link FeatureLevel}s that a node can apply.
 *
 * @param initialLevel the level at which the cluster was created. Every owner activates it, so it must not change when a node is upgraded.
 */
public record FeatureLevelConfig(int minSupportedLevel, int maxSupportedLevel, int initialLevel) {
    /** This release in a cluster that it created. A node takes {@code initialLevel} from its configuration instead. */
    public static final FeatureLevelConfig DEFAULT =
            new FeatureLevelConfig(FeatureLevel.LEVEL_1, FeatureLevel.LATEST, FeatureLevel.LATEST);

    /** Returns the level that every owner activates before it logs another command, even without a finalization. */
    public int getMinActiveLevel() {
        return Math.max(FeatureLevel.OLDEST_WRITTEN, initialLevel);
    }

    /** Throws {@link UnsupportedFeatureLevelException} unless the node supports {@code level}, which {@code source} of {@code shard} has. */
    public void checkSupported(int level, int shard, String source) {
        if (level < minSupportedLevel || level > maxSupportedLevel) {
            throw new UnsupportedFeatureLevelException(
                    level,
                    "the %s of shard=%d has featureLevel=%d, but this node supports levels %d to %d; run a release that supports it"
                            .formatted(source, shard, level, minSupportedLevel, maxSupportedLevel));
        }
    }
}
