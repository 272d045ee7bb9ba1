package io.sagaledger.replica.channel;

import io.sagaledger.codec.ByteReader;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Lets all outboxes and their snapshots share one array for a large payload that a shard sends to every other. Thread-safe. */
public final class LargePayloads {
    /** The size from which a message is large. Only whole settings reach it. */
    public static final int MIN_BYTES = 64 << 10;

    private static final List<WeakReference<byte[]>> RETAINED = new ArrayList<>();

    private LargePayloads() {}

    /** Returns an array with the remaining bytes of {@code payload}, which the caller must not change. */
    static synchronized byte[] internPayload(ByteReader payload) {
        int start = payload.getPosition();
        int end = start + payload.getRemaining();
        RETAINED.removeIf(reference -> reference.refersTo(null));
        for (WeakReference<byte[]> reference : RETAINED) {
            byte[] candidate = reference.get();
            if (candidate != null && Arrays.equals(candidate, 0, candidate.length, payload.getArray(), start, end)) {
                return candidate;
            }
        }
        byte[] copy = Arrays.copyOfRange(payload.getArray(), start, end);
        RETAINED.add(new WeakReference<>(copy));
        return copy;
    }
}
