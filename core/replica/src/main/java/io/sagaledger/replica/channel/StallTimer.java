package io.sagaledger.replica.channel;

/** Detects that the last message of a channel is not confirmed within a timeout, without a timestamp per message. */
final class StallTimer {
    private long awaitedSequence;
    private long startNanos;
    private int stallCount;

    long getAwaitedSequence() {
        return awaitedSequence;
    }

    /** Returns how many consecutive timeouts the awaited message has had. */
    int getStallCount() {
        return stallCount;
    }

    /** Returns true once per {@code timeoutNanos} while the awaited message stays unconfirmed. */
    boolean checkStalled(long confirmedSequence, long lastSequence, long nowNanos, long timeoutNanos) {
        if (confirmedSequence >= awaitedSequence) {
            awaitedSequence = lastSequence;
            startNanos = nowNanos;
            stallCount = 0;
        }
        if (nowNanos - startNanos < timeoutNanos) {
            return false;
        }
        startNanos = nowNanos;
        stallCount++;
        return true;
    }
}
