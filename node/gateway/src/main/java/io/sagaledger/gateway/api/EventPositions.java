package io.sagaledger.gateway.api;

/**
 * A position in the history of each shard.
 *
 * @param offsets by shard, the offset of the next record
 * @param checksums by shard, the checksum of the history before that offset
 */
record EventPositions(long[] offsets, int[] checksums) {
    static EventPositions createZeros(int shardCount) {
        return new EventPositions(new long[shardCount], new int[shardCount]);
    }

    void setPosition(int shard, long offset, int checksum) {
        offsets[shard] = offset;
        checksums[shard] = checksum;
    }

    EventPositions copy() {
        return new EventPositions(offsets.clone(), checksums.clone());
    }
}
