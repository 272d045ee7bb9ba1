package io.sagaledger.engine.state;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.sagaledger.codec.ByteWriter;

/** A running, order-sensitive hash of a shard's state changes. */
public final class StateHash {
    private static final Hasher64 HASHER = Hashing.komihash5_0();

    private long value;

    public long getValue() {
        return value;
    }

    public void setValue(long value) {
        this.value = value;
    }

    public void add(long first, long second) {
        value = HASHER.hashLongLongLongToLong(value, first, second);
    }

    public void add(long position, ByteWriter bytes) {
        add(position, HASHER.hashBytesToLong(bytes.getArray(), 0, bytes.size()));
    }
}
