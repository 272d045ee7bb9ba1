package io.sagaledger.engine.context;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.RowBatch;
import java.util.stream.LongStream;

/** A running, order-sensitive hash of a shard's state changes. */
public final class StateHash {
    private static final Hasher64 HASHER = Hashing.komihash5_0();
    private static final long[] COLUMN_FACTORS = LongStream.range(0, RowBatch.MAX_COLUMN_COUNT)
            .map(column -> HASHER.hashLongLongToLong(column, column) | 1)
            .toArray();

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
        add(position, bytes.getArray(), bytes.size());
    }

    public void add(long position, byte[] bytes, int length) {
        add(position, HASHER.hashBytesToLong(bytes, 0, length));
    }

    /** Adds the first {@code width} values of {@code row}. Their products are independent, so each takes about one cycle. */
    public void add(long position, long[] row, int width) {
        long sum = 0;
        for (int column = 0; column < width; column++) {
            sum += row[column] * COLUMN_FACTORS[column];
        }
        add(position, sum);
    }
}
