package io.sagaledger.replica;

/** Stops a node whose release cannot apply a shard's data. The data is intact, so the node must not discard or rebuild it. */
public final class UnsupportedFeatureLevelException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    private final int level;

    public UnsupportedFeatureLevelException(int level, String message) {
        super(message);
        this.level = level;
    }

    public int getLevel() {
        return level;
    }
}
