package io.sagaledger.simulator.runtime;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/** The random distributions of the simulation. */
public final class Randoms {
    private static final int DELAY_SPIKE_ODDS = 256;
    private static final int DELAY_SPIKE_FACTOR = 20;

    private Randoms() {}

    /** Returns a delay of up to twice {@code typicalNanos}, and rarely a much longer one. */
    public static long generateDelayNanos(SplittableRandom random, long typicalNanos) {
        long delayNanos = 1 + (long) (random.nextDouble() * 2 * typicalNanos);
        return random.nextInt(DELAY_SPIKE_ODDS) == 0 ? delayNanos * DELAY_SPIKE_FACTOR : delayNanos;
    }

    /** Returns a value of which every order of magnitude between the positive bounds is equally likely. */
    public static long generateLogUniform(SplittableRandom random, long min, long max) {
        return Math.round(Math.exp(random.nextDouble(Math.log((double) min), Math.log((double) max))));
    }

    public static <T> T chooseElement(SplittableRandom random, List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    /** Returns {@code count} distinct elements in random order. */
    public static <T> List<T> chooseElements(SplittableRandom random, List<T> elements, int count) {
        List<T> shuffled = new ArrayList<>(elements);
        Collections.shuffle(shuffled, random);
        return shuffled.subList(0, count);
    }
}
