package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.replica.machine.Sharding;
import java.util.HexFormat;

/** The only form of an alias that leaves a gateway: 126 bits of its keyed hash, and its type in the lowest two. */
public record AliasHash(long highBits, long lowBits) {
    private static final int TYPE_MASK = 3;

    public static AliasHash of(AliasType type, long highBits, long lowBits) {
        return new AliasHash(highBits, (lowBits & ~TYPE_MASK) | type.getCode());
    }

    public AliasType getType() {
        return AliasType.CODES.get((int) lowBits & TYPE_MASK);
    }

    /** Returns the key that selects the alias's shard, barrier bucket and fence. It is negative, so it is no account's id. */
    public long getShardKey() {
        return highBits | Long.MIN_VALUE;
    }

    /** Returns whether {@code shardKey} is that of an alias. */
    public static boolean isShardKey(long shardKey) {
        return shardKey < 0;
    }

    public int getShard(Sharding sharding) {
        return sharding.getShard(getShardKey());
    }

    public String toApiString() {
        return HexFormat.of().toHexDigits(highBits) + HexFormat.of().toHexDigits(lowBits);
    }

    public void writeTo(ByteWriter writer) {
        writer.writeLong(highBits);
        writer.writeLong(lowBits);
    }

    public static AliasHash readFrom(ByteReader reader) {
        return new AliasHash(reader.readLong(), reader.readLong());
    }
}
