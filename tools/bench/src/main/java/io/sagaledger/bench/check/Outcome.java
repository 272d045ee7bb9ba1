package io.sagaledger.bench.check;

import io.sagaledger.bench.client.Result;

/**
 * The client's record of one key. It packs into an int, so tens of millions fit in memory.
 *
 * @param idHash 28 bits of a hash of the transfer id, or 0 if no id is known
 */
public record Outcome(Observation observation, int idHash) {
    public static final Outcome UNKNOWN = new Outcome(Observation.UNKNOWN, 0);
    public static final Outcome REFUSED = new Outcome(Observation.REFUSED, 0);

    private static final int ID_HASH_BITS = 28;
    private static final int ID_HASH_MASK = (1 << ID_HASH_BITS) - 1;
    private static final Observation[] OBSERVATIONS = Observation.values();

    public static Outcome fromResult(Result result) {
        return new Outcome(Observation.fromState(result.state), result.transferId.hashCode() & ID_HASH_MASK);
    }

    public static Outcome fromBits(int bits) {
        return new Outcome(OBSERVATIONS[bits >>> ID_HASH_BITS], bits & ID_HASH_MASK);
    }

    /** Returns a record of the same saga that permits any later state. */
    public Outcome withUnknownState() {
        return new Outcome(Observation.ACKNOWLEDGED, idHash);
    }

    /** Returns true if a later lookup or retry of the key may answer {@code result}. */
    public boolean permitsResult(Result result) {
        if (result.status != Result.OK) {
            return result.status == Result.NOT_FOUND && !observation.provesExistence();
        }
        return switch (observation) {
            case UNKNOWN -> true;
            case REFUSED -> false;
            case ACKNOWLEDGED -> idHash == fromResult(result).idHash;
            case HELD, COMPLETED, COMPENSATED -> equals(fromResult(result));
        };
    }

    public int toBits() {
        return (observation.ordinal() << ID_HASH_BITS) | idHash;
    }
}
