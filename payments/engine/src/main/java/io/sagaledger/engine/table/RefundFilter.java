package io.sagaledger.engine.table;

import com.carrotsearch.hppc.BitMixer;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Tells which transfers of a shard certainly have no refund, so that reading them needs no second shard. A refund credits the original's
 * payer, so it passes the original's shard. The filter is not replicated, and after a restore it excludes only newer transfers. The apply
 * thread writes it, and any thread reads it.
 */
public final class RefundFilter {
    private static final int BUCKET_COUNT = 2_048;

    /** By the hash of an account: the shard's last sequence when a refund last reached such an account. */
    private final AtomicLongArray lastSequences = new AtomicLongArray(BUCKET_COUNT);

    private volatile long lastUnknownSequence;

    public void recordRefund(long creditedAccount, long lastSequence) {
        lastSequences.set(getBucket(creditedAccount), lastSequence);
    }

    /** Notes that the transfers up to {@code sequence} can have refunds that were not recorded. */
    public void markUnknownThrough(long sequence) {
        lastUnknownSequence = sequence;
    }

    public boolean mayHaveRefund(long payer, long sequence) {
        return sequence <= lastUnknownSequence || sequence <= lastSequences.get(getBucket(payer));
    }

    private static int getBucket(long account) {
        return BitMixer.mixPhi(account) & (BUCKET_COUNT - 1);
    }
}
