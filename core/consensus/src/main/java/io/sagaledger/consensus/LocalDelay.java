package io.sagaledger.consensus;

/**
 * How long input waits inside one node.
 *
 * @param pauseMillis the wait for the consensus thread, as when the process gets no CPU time
 * @param totalMillis the greater of that and the time from a commit to its apply
 */
public record LocalDelay(int pauseMillis, int totalMillis) {
    public static final LocalDelay NONE = new LocalDelay(0, 0);
}
