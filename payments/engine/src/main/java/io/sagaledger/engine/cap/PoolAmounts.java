package io.sagaledger.engine.cap;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.context.MachineContext;
import java.math.BigInteger;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * How one cap is divided between its pool and the shards. A net position is unbounded, so these amounts can exceed a long.
 *
 * <p>Invariant: the available amount and the shards' greatest net debits sum to the cap plus the settlements, and no shard reserves beyond its own.
 */
final class PoolAmounts {
    /** Exceeds every debit, and leaves room for the sums of targets. */
    private static final BigInteger MAX_USABLE_AMOUNT = BigInteger.ONE.shiftLeft(62);

    private final MachineContext context;

    /** Negative while the exposure exceeds the cap. */
    private BigInteger availableAmount;

    /** By shard, the lowest 64 bits of the net debit of its last recount plus all grants less all returns. */
    private long[] maxNetDebits;

    /** Those of {@link #maxNetDebits} that do not fit a long. */
    private final NavigableMap<Integer, BigInteger> wideNetDebitsByShard = new TreeMap<>();

    PoolAmounts(MachineContext context) {
        this.context = context;
        availableAmount = BigInteger.ZERO;
        maxNetDebits = new long[context.getSharding().shardCount()];
    }

    /** Returns the amount that no shard holds, limited to 2^62 in both directions. */
    long getAvailableAmount() {
        return isExact()
                ? availableAmount
                        .min(MAX_USABLE_AMOUNT)
                        .max(MAX_USABLE_AMOUNT.negate())
                        .longValue()
                : availableAmount.longValue();
    }

    /** Sets the cap plus the settlements. It derives the available amount, which also corrects one that has wrapped around below level 6. */
    void setTotal(long totalAmount) {
        availableAmount = truncateAmount(IntStream.range(0, maxNetDebits.length)
                .mapToObj(this::getMaxNetDebit)
                .reduce(BigInteger.valueOf(totalAmount), BigInteger::subtract));
    }

    void addSettlement(long amount) {
        availableAmount = truncateAmount(availableAmount.add(BigInteger.valueOf(amount)));
    }

    void moveToShard(int shard, long amount) {
        setMaxNetDebit(shard, getMaxNetDebit(shard).add(BigInteger.valueOf(amount)));
    }

    void setMaxNetDebit(int shard, BigInteger netDebit) {
        availableAmount =
                truncateAmount(availableAmount.add(getMaxNetDebit(shard)).subtract(netDebit));
        maxNetDebits[shard] = netDebit.longValue();
        if (isExact() && netDebit.bitLength() >= Long.SIZE) {
            wideNetDebitsByShard.put(shard, netDebit);
        } else {
            wideNetDebitsByShard.remove(shard);
        }
    }

    private BigInteger getMaxNetDebit(int shard) {
        return wideNetDebitsByShard.getOrDefault(shard, BigInteger.valueOf(maxNetDebits[shard]));
    }

    private BigInteger truncateAmount(BigInteger amount) {
        return isExact() ? amount : BigInteger.valueOf(amount.longValue());
    }

    private boolean isExact() {
        return context.getRules().countsCapsExactly();
    }

    void writeTo(ByteWriter writer) {
        if (isExact()) {
            writer.writeBytes(availableAmount.toByteArray());
            writer.writeList(wideNetDebitsByShard.entrySet(), (entry, target) -> {
                target.writeVarLong(entry.getKey());
                target.writeBytes(entry.getValue().toByteArray());
            });
        } else {
            writer.writeSignedVarLong(availableAmount.longValue());
        }
        writer.writeVarLongs(maxNetDebits);
    }

    void restore(ByteReader reader) {
        if (isExact()) {
            availableAmount = new BigInteger(reader.readBytes());
            reader.readList(source -> Map.entry(source.readVarInt(), new BigInteger(source.readBytes())))
                    .forEach(entry -> wideNetDebitsByShard.put(entry.getKey(), entry.getValue()));
        } else {
            availableAmount = BigInteger.valueOf(reader.readSignedVarLong());
        }
        maxNetDebits = reader.readVarLongs();
    }
}
