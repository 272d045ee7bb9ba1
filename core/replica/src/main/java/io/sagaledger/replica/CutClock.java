package io.sagaledger.replica;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The greatest cut number that a node knows a shard to have reached. It is a Lamport clock: every frame between workers carries it, and an
 * owner logs it before its next writes. A write that depends on a read of another shard, such as an attestation, therefore belongs to no cut
 * that precedes that read. All workers of a node share one instance, because a gateway passes results between them. Thread-safe.
 */
public final class CutClock {
    private final AtomicLong cutNumber = new AtomicLong();

    public long getCutNumber() {
        return cutNumber.get();
    }

    public void advanceTo(long reachedCutNumber) {
        // Most frames repeat the present value, and a write would invalidate the other workers' cache line.
        if (reachedCutNumber > cutNumber.get()) {
            cutNumber.accumulateAndGet(reachedCutNumber, Math::max);
        }
    }
}
