package io.sagaledger.consensus;

/**
 * A recovery that cannot prove that it has every committed entry starts a new generation of the log. It does so by a jump of the term,
 * which places the generation above every term that the absent replicas can have used, and makes its start visible in the log.
 */
public final class Generations {
    /** Far more than the elections that can fail in a row. A false detection would only cost a check of the channels. */
    private static final long MIN_TERM_JUMP = 10_000;

    private Generations() {}

    /** Returns whether an entry of {@code term} that follows one of {@code previousTerm} starts a generation, whose id is {@code term}. */
    public static boolean startsGeneration(long previousTerm, long term) {
        return term - previousTerm >= MIN_TERM_JUMP;
    }

    /** Uses the wall time, so that two recoveries that know nothing of each other choose different terms, and the later one prevails. */
    public static long selectFirstTerm(long currentTerm, long wallMillis) {
        return Math.max(currentTerm + 2 * MIN_TERM_JUMP, wallMillis);
    }
}
