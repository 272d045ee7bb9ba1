package io.sagaledger.replica.machine;

/** The versions of the replicated formats and rules. A shard's level is replicated state, and only increases. */
public final class FeatureLevel {
    /** The first release. It is only read: an owner activates a later level before it logs any other command. */
    public static final int LEVEL_1 = 1;

    public static final int LEVEL_2 = 2;

    public static final int LATEST = LEVEL_2;

    private FeatureLevel() {}
}
