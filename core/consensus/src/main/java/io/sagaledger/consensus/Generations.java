package io.sagaledger.consensus;

/**
 * A recovery that cannot prove that it has every committed entry starts a new generation of the log. It does so by a jump of the term,
 * which places the generation above every term that the absent replicas can have used, and makes its start visible in the log.
 */
public final class Generations {
    /** Far more than the elections that can fail in a row. A false detection would only cost a check of the channels. */
    private static final long MIN_TERM_JUMP = 10_000;

    private static final long FORCED_TERM_SPREAD = 1_000;

    /** Release 0.4.0 put a recovery's first term in the lower half of a block of this size, or in the upper half if it was forced. */
    private static final long TERM_BLOCK_SIZE = 128;

    /** Exceeds the elections that usually precede a generation's first entry. A generation that needs more counts as possibly forced. */
    private static final long MAX_ELECTION_COUNT = 7;

    private Generations() {}

    /** Returns whether an entry of {@code term} that follows one of {@code previousTerm} starts a generation, whose id is {@code term}. */
    public static boolean startsGeneration(long previousTerm, long term) {
        return term - previousTerm >= MIN_TERM_JUMP;
    }

    /** Uses the wall time, so that the epochs and ids of a generation exceed those that a lost one has given to clients. */
    public static long selectFirstTerm(long currentTerm, long wallMillis) {
        return Math.max(currentTerm + 2 * MIN_TERM_JUMP, wallMillis);
    }

    /**
     * Returns the generation of the forced recovery {@code recoveryId}, which must be positive. While terms are ahead of the clock, every recovery from
     * {@code maxTerm} counts from it. This one lies between the unforced generations that it has missed, and probably differs from the forced ones.
     */
    public static long selectForcedTerm(long maxTerm, long wallMillis, long recoveryId) {
        return selectFirstTerm(maxTerm + MIN_TERM_JUMP / 2, wallMillis) + recoveryId % FORCED_TERM_SPREAD;
    }

    /** Returns whether {@code generation} was forced, if release 0.4.0 started it. Later releases record that in its first entry. */
    public static boolean isForcedByLevel4Term(long generation) {
        return generation % TERM_BLOCK_SIZE >= TERM_BLOCK_SIZE / 2;
    }

    /** Like {@link #isForcedByLevel4Term}, but also true for the terms that an unforced recovery of 0.4.0 is unlikely to reach, as most of 0.3.0's are. */
    public static boolean mayBeForced(long generation) {
        return generation % TERM_BLOCK_SIZE > MAX_ELECTION_COUNT;
    }
}
