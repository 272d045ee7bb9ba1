package io.sagaledger.engine.context;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.sagaledger.model.PackedKey;

/** Hashes an idempotency key with the account that scopes it. Implementations are thread-safe. */
@FunctionalInterface
public interface KeyHasher {
    long hashKey(long account, PackedKey key);

    /** Like {@link #hashKey}, for a key that is a UUID. */
    default long hashUuid(long account, long highBits, long lowBits) {
        return hashKey(account, new PackedKey(highBits, lowBits, null));
    }

    static KeyHasher createSeeded(long seed) {
        Hasher64 hasher = Hashing.komihash5_0(seed);
        return new KeyHasher() {
            @Override
            public long hashKey(long account, PackedKey key) {
                return hasher.hashLongLongToLong(account, key.hashCharacters(hasher));
            }

            @Override
            public long hashUuid(long account, long highBits, long lowBits) {
                return hasher.hashLongLongToLong(account, PackedKey.hashUuidCharacters(highBits, lowBits, hasher));
            }
        };
    }
}
