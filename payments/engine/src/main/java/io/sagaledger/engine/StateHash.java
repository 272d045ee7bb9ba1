package io.sagaledger.engine;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.sagaledger.codec.ByteWriter;

/** A running, order-sensitive hash of a shard's state changes. */
final class StateHash {
    private static final Hasher64 HASHER = Hashing.komihash5_0();

    private long value;

    long getValue() {
        return value;
    }

    void setValue(long value) {
        this.value = value;
    }

    void add(long first, long second) {
        value = HASHER.hashLongLongLongToLong(value, first, second);
    }

    void add(long position, ByteWriter bytes) {
        add(position, HASHER.hashBytesToLong(bytes.getArray(), 0, bytes.size()));
    }
}
