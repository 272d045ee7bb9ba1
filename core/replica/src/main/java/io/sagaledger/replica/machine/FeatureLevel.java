package io.sagaledger.replica.machine;

/** The versions of the replicated formats and rules. A shard's level is replicated state, and only increases. */
public final class FeatureLevel {
    /** The level of release 0.1.0. */
    public static final int LEVEL_1 = 1;

    /** The level of release 0.2.0. */
    public static final int LEVEL_2 = 2;

    /** The level of release 0.3.0. */
    public static final int LEVEL_3 = 3;

    /** The level of release 0.4.0. */
    public static final int LEVEL_4 = 4;

    /** The level of release 0.5.0. */
    public static final int LEVEL_5 = 5;

    public static final int LEVEL_6 = 6;

    /** Earlier levels are only replayed: an owner activates at least this one before it logs any other command. */
    public static final int OLDEST_WRITTEN = LEVEL_5;

    public static final int LATEST = LEVEL_6;

    private FeatureLevel() {}
}
