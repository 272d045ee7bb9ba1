package io.sagaledger.bench.scheme;

import io.sagaledger.bench.check.GrowingLongArray;
import io.sagaledger.bench.check.Observation;
import io.sagaledger.bench.check.Outcome;
import io.sagaledger.bench.cluster.GeneratorGroup;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The lines that all banks have received about this generator's payments, and the decisions of its banks, in 16 B per payment. Thread-safe. */
final class PaymentRecords {
    /** The kinds of line that a bank receives. */
    enum Receipt {
        REQUEST,
        NOTICE,
        PAYER_EVENT,
        PAYEE_EVENT;

        long getBit() {
            return 1L << (RECEIPT_SHIFT + ordinal());
        }
    }

    /** When the payee's bank answers, which is {@code delayNanos} after it first got the request. */
    record Decision(long dueNanos, long delayNanos) {}

    /** The lines of one payment, which must agree on its id and its outcome. */
    record Receipts(long bits) {
        private static final long ID_MASK = 0xFFFF_FFFFL;
        private static final long COMPLETED = 1L << 32;
        private static final long COMPENSATED = 1L << 33;

        static Receipts fromOutcome(Outcome outcome) {
            return new Receipts(outcome.idHash()
                    | (outcome.observation() == Observation.COMPLETED ? COMPLETED : 0)
                    | (outcome.observation() == Observation.COMPENSATED ? COMPENSATED : 0));
        }

        boolean contains(Receipt receipt) {
            return (bits & receipt.getBit()) != 0;
        }

        boolean isEmpty() {
            return bits == 0;
        }

        boolean contradicts(Outcome outcome) {
            long otherBits = fromOutcome(outcome).bits;
            return !isEmpty()
                    && (((bits ^ otherBits) & ID_MASK) != 0 || (~(bits | otherBits) & (COMPLETED | COMPENSATED)) == 0);
        }
    }

    private static final int RECEIPT_SHIFT = 34;

    /** A decision has the microseconds of its due time above those of its delay, which is at most 16.7 s. */
    private static final int DELAY_BITS = 24;

    private static final long DELAY_MASK = (1L << DELAY_BITS) - 1;
    private static final long NANOS_PER_MICROSECOND = 1000;

    private final long originNanos;

    /** By generator and worker, two values per payment: its decision and its receipts. */
    private final Map<Integer, GrowingLongArray> arraysByOrigin = new ConcurrentHashMap<>();

    /** {@code originNanos} precedes every due time. */
    PaymentRecords(long originNanos) {
        this.originNanos = originNanos;
    }

    /** Stores a decision unless the payment has one, and returns the stored one. */
    Decision putFirstDecision(PaymentReference reference, long nowNanos, long delayNanos) {
        return putFirstDecision(getArray(reference), reference.sequence(), nowNanos, delayNanos);
    }

    /** Stores the delay that another generator's endpoint has drawn. Its due time is unknown here, and stored as a lower bound. */
    void putForeignDelay(int generatorIndex, int workerIndex, long sequence, long delayNanos) {
        var _ = putFirstDecision(getArray(generatorIndex, workerIndex), sequence, originNanos, delayNanos);
    }

    private Decision putFirstDecision(GrowingLongArray array, long sequence, long nowNanos, long delayNanos) {
        long delayMicros = Math.clamp(delayNanos / NANOS_PER_MICROSECOND, 1, DELAY_MASK);
        long bits = (((nowNanos - originNanos) / NANOS_PER_MICROSECOND + delayMicros) << DELAY_BITS) | delayMicros;
        long earlierBits = array.compareAndExchange(2 * sequence, 0, bits);
        return unpackDecision(earlierBits == 0 ? bits : earlierBits);
    }

    /** Returns null if the payee's bank has not been asked. */
    @Nullable
    Decision findDecision(PaymentReference reference) {
        long bits = getArray(reference).getValue(2 * reference.sequence());
        return bits == 0 ? null : unpackDecision(bits);
    }

    /** Records a line unless it contradicts the earlier ones, and returns those. */
    Receipts addReceipt(int generatorIndex, int workerIndex, long sequence, Receipt receipt, Outcome outcome) {
        GrowingLongArray array = getArray(generatorIndex, workerIndex);
        long index = 2 * sequence + 1;
        long addedBits = receipt.getBit() | Receipts.fromOutcome(outcome).bits();
        while (true) {
            var earlier = new Receipts(array.getValue(index));
            if (earlier.contradicts(outcome)
                    || array.compareAndExchange(index, earlier.bits(), earlier.bits() | addedBits) == earlier.bits()) {
                return earlier;
            }
        }
    }

    Receipts getReceipts(int generatorIndex, int workerIndex, long sequence) {
        return new Receipts(getArray(generatorIndex, workerIndex).getValue(2 * sequence + 1));
    }

    private Decision unpackDecision(long bits) {
        return new Decision(
                originNanos + (bits >>> DELAY_BITS) * NANOS_PER_MICROSECOND,
                (bits & DELAY_MASK) * NANOS_PER_MICROSECOND);
    }

    private GrowingLongArray getArray(PaymentReference reference) {
        return getArray(reference.generatorIndex(), reference.workerIndex());
    }

    private GrowingLongArray getArray(int generatorIndex, int workerIndex) {
        return arraysByOrigin.computeIfAbsent(
                workerIndex * GeneratorGroup.MAX_COUNT + generatorIndex, _ -> new GrowingLongArray());
    }
}
