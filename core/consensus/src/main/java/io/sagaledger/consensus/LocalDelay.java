package io.sagaledger.consensus;

/**
 * How long input has waited inside one node, in most quarters of the last 2 s.
 *
 * @param pauseMillis the wait for the consensus thread, as when the process gets no CPU time
 * @param totalMillis the greater of that and the time from a commit to its apply
 * @param peerMillis the recent {@code totalMillis} of the median peer that is not degraded
 * @param straggler whether it was much longer than in the peers within the last 10 s
 */
public record LocalDelay(int pauseMillis, int totalMillis, int peerMillis, boolean straggler) {
    public static final LocalDelay NONE = new LocalDelay(0, 0, 0, false);
}
