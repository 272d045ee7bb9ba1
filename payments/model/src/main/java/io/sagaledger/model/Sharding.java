package io.sagaledger.model;

import com.dynatrace.hash4j.hashing.Hashing;

/** Maps accounts to shards. The mapping is part of the storage format. */
public record Sharding(int shardCount) {
    public int getShard(long accountId) {
        long hash = Hashing.komihash5_0().hashLongToLong(accountId);
        return (int) Math.unsignedMultiplyHigh(hash, shardCount);
    }

    /** Returns the shard that orders settings changes. It holds no accounts. */
    public int getControlShard() {
        return shardCount;
    }

    /** Returns the number of replication groups: the account shards and the control shard. */
    public int getGroupCount() {
        return shardCount + 1;
    }
}
