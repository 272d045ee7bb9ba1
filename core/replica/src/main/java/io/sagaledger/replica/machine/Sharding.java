package io.sagaledger.replica.machine;

import com.dynatrace.hash4j.hashing.Hashing;

/** Maps shard keys to shards. The mapping is part of the storage format. */
public record Sharding(int shardCount) {
    public int getShard(long shardKey) {
        long hash = Hashing.komihash5_0().hashLongToLong(shardKey);
        return (int) Math.unsignedMultiplyHigh(hash, shardCount);
    }

    /** Returns the shard that orders settings changes. It holds no shard key. */
    public int getControlShard() {
        return shardCount;
    }

    /** Returns the number of replication groups: the data shards and the control shard. */
    public int getGroupCount() {
        return shardCount + 1;
    }
}
