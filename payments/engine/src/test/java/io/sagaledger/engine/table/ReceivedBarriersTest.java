package io.sagaledger.engine.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ReceivedBarriersTest {
    private static final int SHARD_COUNT = 3;
    private static final int ACCOUNT_COUNT = 100;

    @Test
    void matchesMinimumPerAccountAcrossSnapshots() {
        var random = new SplittableRandom(1);
        var barriers = new ReceivedBarriers(SHARD_COUNT);
        long[][] expectedMinimums = new long[SHARD_COUNT][ACCOUNT_COUNT];
        for (int round = 0; round < 100; round++) {
            int shard = random.nextInt(SHARD_COUNT);
            long barrierNumber = round + random.nextInt(10);
            long bucketMask = random.nextInt(4) == 0 ? ReceivedBarriers.ALL_BUCKETS : random.nextLong();
            barriers.raiseMinimums(shard, barrierNumber, bucketMask);
            barriers = copyThroughSnapshot(barriers);
            for (int account = 0; account < ACCOUNT_COUNT; account++) {
                if ((bucketMask & ReceivedBarriers.getBucketMask(account)) != 0) {
                    expectedMinimums[shard][account] = Math.max(expectedMinimums[shard][account], barrierNumber);
                }
                long minimum = expectedMinimums[shard][account];
                assertThat(barriers.isCurrent(shard, account, minimum)).isTrue();
                assertThat(barriers.isCurrent(shard, account, minimum - 1)).isFalse();
            }
        }
    }

    private static ReceivedBarriers copyThroughSnapshot(ReceivedBarriers barriers) {
        var writer = new ByteWriter();
        barriers.writeTo(writer);
        var copy = new ReceivedBarriers(SHARD_COUNT);
        copy.restore(new ByteReader(writer.toByteArray()));
        return copy;
    }
}
