package io.sagaledger.engine.table;

import com.dynatrace.hash4j.hashing.Hashing;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A minimum for each of the 64 buckets of each shard's accounts. All are 0 at first. */
final class BucketMinimums {
    static final long ALL_BUCKETS = -1L;

    /** By shard. Most values reach it, and need no other lookup. */
    private final long[] greatestMinimums;

    /** A shard's row is null if all of its buckets have the greatest minimum. */
    private final long[] @Nullable [] rows;

    BucketMinimums(int shardCount) {
        greatestMinimums = new long[shardCount];
        rows = new long[shardCount][];
    }

    /** Uses the low bits of the hash, because the high bits select the shard. */
    static int getFingerprint(long shardKey) {
        return (int) Hashing.komihash5_0().hashLongToLong(shardKey);
    }

    private static int getBucket(long account) {
        return getFingerprint(account) & (Long.SIZE - 1);
    }

    static long toBucketMask(int fingerprint) {
        return 1L << (fingerprint & (Long.SIZE - 1));
    }

    static long getBucketMask(long account) {
        return 1L << getBucket(account);
    }

    boolean isReached(int shard, long account, long value) {
        if (value >= greatestMinimums[shard]) {
            return true;
        }
        long[] row = rows[shard];
        return row != null && value >= row[getBucket(account)];
    }

    long getGreatestMinimum(int shard) {
        return greatestMinimums[shard];
    }

    void setMinimums(int shard, long minimum) {
        greatestMinimums[shard] = minimum;
        rows[shard] = null;
    }

    /** Lowers no minimum. */
    void raiseMinimums(int shard, long minimum, long bucketMask) {
        if (bucketMask == ALL_BUCKETS && minimum >= greatestMinimums[shard]) {
            setMinimums(shard, minimum);
        } else if (bucketMask != 0) {
            long[] row = getOrCreateRow(shard);
            for (long remainingMask = bucketMask; remainingMask != 0; remainingMask &= remainingMask - 1) {
                int bucket = Long.numberOfTrailingZeros(remainingMask);
                row[bucket] = Math.max(row[bucket], minimum);
            }
            greatestMinimums[shard] = Math.max(greatestMinimums[shard], minimum);
        }
    }

    private long[] getOrCreateRow(int shard) {
        long[] row = rows[shard];
        if (row == null) {
            row = new long[Long.SIZE];
            Arrays.fill(row, greatestMinimums[shard]);
            rows[shard] = row;
        }
        return row;
    }

    void copyFrom(BucketMinimums source) {
        for (int shard = 0; shard < rows.length; shard++) {
            long[] row = source.rows[shard];
            greatestMinimums[shard] = source.greatestMinimums[shard];
            rows[shard] = row == null ? null : row.clone();
        }
    }

    void writeTo(ByteWriter writer) {
        for (int shard = 0; shard < rows.length; shard++) {
            writer.writeVarLong(greatestMinimums[shard]);
            writer.writeNullable(rows[shard], (row, target) -> target.writeVarLongs(row));
        }
    }

    void restore(ByteReader reader) {
        for (int shard = 0; shard < rows.length; shard++) {
            greatestMinimums[shard] = reader.readVarLong();
            rows[shard] = reader.readNullable(ByteReader::readVarLongs);
        }
    }
}
