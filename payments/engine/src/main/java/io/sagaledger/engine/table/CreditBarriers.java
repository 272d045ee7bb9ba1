package io.sagaledger.engine.table;

import com.carrotsearch.hppc.LongHashSet;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.context.MachineContext;
import java.util.Arrays;

/**
 * Decides which attestations of payees are still valid. An attestation has the barrier number of the payee's shard, and a barrier
 * invalidates those with a lower number.
 */
public final class CreditBarriers {
    private final MachineContext context;
    private final ReceivedBarriers received;
    private final LongHashSet fencedAccounts = new LongHashSet();
    private long barrierNumber;

    public CreditBarriers(MachineContext context) {
        this.context = context;
        received = new ReceivedBarriers(context.getSharding().shardCount());
    }

    /** Returns the number that this shard puts in its attestations. */
    public long getBarrierNumber() {
        return barrierNumber;
    }

    /** Returns whether this shard must not attest {@code account}, because a closure waits for the credits in transit. */
    public boolean isFenced(long account) {
        return fencedAccounts.contains(account);
    }

    /** Returns whether an attestation of {@code payee} with {@code barrierNumber} permits an irrevocable credit. */
    public boolean isCurrent(int payeeShard, long payee, long barrierNumber) {
        return received.isCurrent(payeeShard, payee, barrierNumber);
    }

    /** Invalidates the attestations of {@code payeeShard} below {@code barrierNumber} in the buckets of {@code bucketMask}. */
    public void applyBarrier(int payeeShard, long barrierNumber, long bucketMask) {
        received.raiseMinimums(payeeShard, barrierNumber, bucketMask);
        context.getStateHash().add(payeeShard + barrierNumber, bucketMask);
    }

    public void writeTo(ByteWriter writer) {
        if (context.getRules().sendsIrrevocableCredits()) {
            writer.writeVarLong(barrierNumber);
            writer.writeVarLongs(
                    Arrays.stream(fencedAccounts.toArray()).sorted().toArray());
            received.writeTo(writer);
        }
    }

    public void restore(ByteReader reader) {
        if (context.getRules().sendsIrrevocableCredits()) {
            barrierNumber = reader.readVarLong();
            fencedAccounts.addAll(reader.readVarLongs());
            received.restore(reader);
        }
    }
}
