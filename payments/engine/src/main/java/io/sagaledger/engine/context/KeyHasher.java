package io.sagaledger.engine.context;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.sagaledger.model.PackedKey;

/** Hashes an idempotency key with the account that scopes it. Implementations are thread-safe. */
@FunctionalInterface
public interface KeyHasher {
    long hashKey(long account, PackedKey key);

    static KeyHasher createSeeded(long seed) {
        Hasher64 hasher = Hashing.komihash5_0(seed);
        return (account, key) -> hasher.hashLongLongToLong(account, key.hashCharacters(hasher));
    }
}
