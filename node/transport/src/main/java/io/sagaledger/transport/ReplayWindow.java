package io.sagaledger.transport;

import java.util.BitSet;

/** Accepts each datagram counter at most once. A counter that is {@link #SIZE} or more below the highest is refused. */
final class ReplayWindow {
    static final int SIZE = 1 << 14;

    private final BitSet received = new BitSet(SIZE);
    private long highestCounter = -1;

    boolean isFresh(long counter) {
        return counter > highestCounter
                || (counter > highestCounter - SIZE && !received.get(Math.floorMod(counter, SIZE)));
    }

    /** Records the fresh {@code counter} of an authentic datagram. */
    void recordCounter(long counter) {
        for (long skipped = Math.max(highestCounter, counter - SIZE) + 1; skipped < counter; skipped++) {
            received.clear(Math.floorMod(skipped, SIZE));
        }
        received.set(Math.floorMod(counter, SIZE));
        highestCounter = Math.max(highestCounter, counter);
    }
}
