package io.sagaledger.engine.table;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.message.Message;
import java.util.Arrays;
import java.util.List;

/**
 * The aliases of each shard's latest barrier that had any. An attestation in flight is seldom more than one barrier behind, so changing
 * many aliases then invalidates no attestation of another alias or of an account. Earlier barriers are reduced to their buckets.
 */
final class ChangedAliases {
    /** Bounds a barrier and this table at 4 KiB per shard. Further aliases use the buckets. */
    static final int MAX_COUNT_PER_BARRIER = 1_024;

    private static final int[] NONE = {};

    private final List<BucketMinimums> minimumNumbers;
    private final long[] barrierNumbers;

    /** Each is sorted. */
    private final int[][] fingerprintsByShard;

    ChangedAliases(List<BucketMinimums> minimumNumbers, int shardCount) {
        this.minimumNumbers = minimumNumbers;
        barrierNumbers = new long[shardCount];
        fingerprintsByShard = new int[shardCount][];
        Arrays.fill(fingerprintsByShard, NONE);
    }

    /** Returns whether the latest barrier of {@code shard} invalidates an attestation with {@code attestedNumber}. */
    boolean hasChanged(int shard, long shardKey, long attestedNumber) {
        return attestedNumber < barrierNumbers[shard]
                && Arrays.binarySearch(fingerprintsByShard[shard], BucketMinimums.getFingerprint(shardKey)) >= 0;
    }

    void applyBarrier(int shard, Message.Barrier barrier) {
        if (barrier.aliasFingerprints().isEmpty()) {
            return;
        }
        long bucketMask = Arrays.stream(fingerprintsByShard[shard])
                .mapToLong(BucketMinimums::toBucketMask)
                .reduce(0, (left, right) -> left | right);
        minimumNumbers.forEach(minimums -> minimums.raiseMinimums(shard, barrierNumbers[shard], bucketMask));
        barrierNumbers[shard] = barrier.number();
        fingerprintsByShard[shard] =
                barrier.aliasFingerprints().stream().mapToInt(Integer::intValue).toArray();
    }

    /** Forgets a barrier that {@code shard} may have lost. The caller replaces the minimums. */
    void clearShard(int shard) {
        barrierNumbers[shard] = 0;
        fingerprintsByShard[shard] = NONE;
    }

    void writeTo(ByteWriter writer) {
        for (int shard = 0; shard < barrierNumbers.length; shard++) {
            writer.writeVarLong(barrierNumbers[shard]);
            writer.writeVarLong(fingerprintsByShard[shard].length);
            Arrays.stream(fingerprintsByShard[shard]).forEach(writer::writeInt);
        }
    }

    void restore(ByteReader reader) {
        for (int shard = 0; shard < barrierNumbers.length; shard++) {
            barrierNumbers[shard] = reader.readVarLong();
            fingerprintsByShard[shard] = new int[reader.readCount()];
            Arrays.setAll(fingerprintsByShard[shard], _ -> reader.readInt());
        }
    }
}
