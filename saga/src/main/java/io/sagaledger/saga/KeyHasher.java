package io.sagaledger.saga;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Hashes an idempotency key with the account that scopes it. Implementations are thread-safe. */
@FunctionalInterface
interface KeyHasher {
    long hashKey(long account, String key);

    static KeyHasher createSeeded(long seed) {
        Hasher64 hasher = Hashing.komihash5_0(seed);
        return (account, key) -> hasher.hashLongLongToLong(account, hasher.hashBytesToLong(toUtf16(key)));
    }

    /** Two bulk copies are faster than hashing {@code key} one character at a time. */
    private static byte[] toUtf16(String key) {
        ByteBuffer bytes = ByteBuffer.allocate(Character.BYTES * key.length()).order(ByteOrder.LITTLE_ENDIAN);
        bytes.asCharBuffer().put(key.toCharArray());
        return bytes.array();
    }
}
