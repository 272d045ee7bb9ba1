package io.sagaledger.engine.table;

import com.dynatrace.hash4j.hashing.Hashing;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The least barrier number that an attestation needs, by the payee's shard and bucket. */
public final class ReceivedBarriers {
    public static final long ALL_BUCKETS = -1L;

    /** The greatest minimum of each shard. Most attestations are newer, and need no other lookup. */
    private final long[] latestNumbers;

    /** A shard's row is null if all of its buckets have the minimum in {@link #latestNumbers}. */
    private final long[] @Nullable [] minimumNumbers;

    ReceivedBarriers(int shardCount) {
        latestNumbers = new long[shardCount];
        minimumNumbers = new long[shardCount][];
    }

    /** Uses the low bits of the hash, because the high bits select the shard. */
    private static int getBucket(long account) {
        return (int) Hashing.komihash5_0().hashLongToLong(account) & (Long.SIZE - 1);
    }

    public static long getBucketMask(long account) {
        return 1L << getBucket(account);
    }

    boolean isCurrent(int payeeShard, long payee, long barrierNumber) {
        if (barrierNumber >= latestNumbers[payeeShard]) {
            return true;
        }
        long[] row = minimumNumbers[payeeShard];
        return row != null && barrierNumber >= row[getBucket(payee)];
    }

    /** No minimum decreases, whatever {@code barrierNumber} is. */
    void raiseMinimums(int payeeShard, long barrierNumber, long bucketMask) {
        long[] row = minimumNumbers[payeeShard];
        if (bucketMask == ALL_BUCKETS && barrierNumber >= latestNumbers[payeeShard]) {
            row = null;
        } else {
            if (row == null) {
                row = new long[Long.SIZE];
                Arrays.fill(row, latestNumbers[payeeShard]);
            }
            for (long remainingMask = bucketMask; remainingMask != 0; remainingMask &= remainingMask - 1) {
                int bucket = Long.numberOfTrailingZeros(remainingMask);
                row[bucket] = Math.max(row[bucket], barrierNumber);
            }
        }
        minimumNumbers[payeeShard] = row;
        latestNumbers[payeeShard] = Math.max(latestNumbers[payeeShard], barrierNumber);
    }

    void writeTo(ByteWriter writer) {
        for (int shard = 0; shard < latestNumbers.length; shard++) {
            writer.writeVarLong(latestNumbers[shard]);
            writer.writeNullable(minimumNumbers[shard], (row, target) -> target.writeVarLongs(row));
        }
    }

    void restore(ByteReader reader) {
        for (int shard = 0; shard < latestNumbers.length; shard++) {
            latestNumbers[shard] = reader.readVarLong();
            minimumNumbers[shard] = reader.readNullable(ByteReader::readVarLongs);
        }
    }
}
