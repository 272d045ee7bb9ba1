package io.sagaledger.engine.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class BucketMinimumsTest {
    private static final int SHARD_COUNT = 3;
    private static final int ACCOUNT_COUNT = 100;

    @Test
    void matchesMinimumPerAccountAcrossSnapshots() {
        var random = new SplittableRandom(1);
        var minimums = new BucketMinimums(SHARD_COUNT);
        long[][] expectedMinimums = new long[SHARD_COUNT][ACCOUNT_COUNT];
        for (int round = 0; round < 100; round++) {
            int shard = random.nextInt(SHARD_COUNT);
            long value = round + random.nextLong(10);
            long bucketMask = random.nextInt(4) == 0 ? BucketMinimums.ALL_BUCKETS : random.nextLong();
            minimums.raiseMinimums(shard, value, bucketMask);
            minimums = copyThroughSnapshot(minimums);
            for (int account = 0; account < ACCOUNT_COUNT; account++) {
                if ((bucketMask & BucketMinimums.getBucketMask(account)) != 0) {
                    expectedMinimums[shard][account] = Math.max(expectedMinimums[shard][account], value);
                }
                long minimum = expectedMinimums[shard][account];
                assertThat(minimums.isReached(shard, account, minimum)).isTrue();
                assertThat(minimums.isReached(shard, account, minimum - 1)).isFalse();
            }
        }
    }

    private static BucketMinimums copyThroughSnapshot(BucketMinimums minimums) {
        var writer = new ByteWriter();
        minimums.writeTo(writer);
        var copy = new BucketMinimums(SHARD_COUNT);
        copy.restore(new ByteReader(writer.toByteArray()));
        return copy;
    }
}
