package io.sagaledger.gateway;

import io.sagaledger.replica.machine.FeatureLevel;

/** The build that a node runs, and the range of feature levels that it can apply. */
public record Release(String version, int minFeatureLevel, int maxFeatureLevel) {
    public static final Release CURRENT =
            new Release(BuildVersion.getVersion(), FeatureLevel.LEVEL_1, FeatureLevel.LATEST);
}
