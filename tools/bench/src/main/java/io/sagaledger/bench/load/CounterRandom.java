package io.sagaledger.bench.load;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.UUID;
import org.apache.commons.rng.UniformRandomProvider;

/** Hashes a counter, so it can be repositioned at no cost. Not thread-safe. */
public final class CounterRandom implements UniformRandomProvider {
    private static final Hasher64 HASHER = Hashing.komihash5_0();

    private long counter;

    /** The values that follow depend on the arguments alone. */
    public void moveTo(long seed, long streamIndex, long position) {
        counter = HASHER.hashLongLongLongToLong(seed, streamIndex, position);
    }

    @Override
    public long nextLong() {
        return HASHER.hashLongToLong(counter++);
    }

    /** Returns a version 4 UUID. {@code nonce} makes it differ from that of an earlier run with the same seed on the same cluster. */
    public String nextKey(long nonce) {
        long highBits = ((nextLong() ^ nonce) & ~0xF000L) | 0x4000L;
        long lowBits = (nextLong() >>> 2) | Long.MIN_VALUE;
        return new UUID(highBits, lowBits).toString();
    }
}
