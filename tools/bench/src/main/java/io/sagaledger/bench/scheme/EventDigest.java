package io.sagaledger.bench.scheme;

import com.dynatrace.hash4j.hashing.Hashing;
import io.sagaledger.bench.check.Outcome;
import io.sagaledger.bench.cluster.GeneratorGroup;
import java.util.concurrent.atomic.LongAdder;

/** The number of a set of events, and a hash of their ids and outcomes that is independent of their order. Thread-safe. */
final class EventDigest {
    private final LongAdder count = new LongAdder();
    private final LongAdder hashSum = new LongAdder();

    void addEvent(int workerIndex, long sequence, Outcome outcome) {
        count.increment();
        hashSum.add(Hashing.komihash5_0()
                .hashLongLongLongToLong(
                        workerIndex,
                        sequence,
                        PaymentRecords.Receipts.fromOutcome(outcome).bits()));
    }

    long getCount() {
        return count.sum();
    }

    long getHash() {
        return hashSum.sum() & GeneratorGroup.MAX_VALUE;
    }
}
