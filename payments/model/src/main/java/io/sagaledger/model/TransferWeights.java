package io.sagaledger.model;

import org.jspecify.annotations.Nullable;

/** Estimates how much of a link a new transfer needs. */
public final class TransferWeights {
    /** What the three commits of a transfer without texts send to one follower. */
    private static final int PLAIN_TRANSFER_BYTES = 128;

    private TransferWeights() {}

    /** Returns the size of a transfer with these texts, in multiples of one without. */
    public static int computeWeight(@Nullable String key, @Nullable String reference, Metadata metadata) {
        return computeWeight(key, reference, metadata, 0);
    }

    public static int computeWeight(
            @Nullable String key, @Nullable String reference, Metadata metadata, int otherBytes) {
        int textBytes = otherBytes
                + (key == null ? 0 : key.length())
                + (reference == null ? 0 : reference.length())
                + metadata.getEncodedBytes();
        return 1 + textBytes / PLAIN_TRANSFER_BYTES;
    }
}
