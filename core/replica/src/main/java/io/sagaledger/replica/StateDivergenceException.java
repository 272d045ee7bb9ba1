package io.sagaledger.replica;

/** Thrown by a replica whose state hash differs from that of a majority at the same log index. */
public final class StateDivergenceException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    private final int shard;

    public StateDivergenceException(int shard, long index, long localHash, long majorityHash) {
        super("state hash mismatch: shard=%d index=%d localHash=%x majorityHash=%x"
                .formatted(shard, index, localHash, majorityHash));
        this.shard = shard;
    }

    public int getShard() {
        return shard;
    }
}
