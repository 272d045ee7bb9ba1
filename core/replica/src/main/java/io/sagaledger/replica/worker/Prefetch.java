package io.sagaledger.replica.worker;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Java has no prefetch instruction, but the CPU overlaps the cache misses of independent reads in a short loop. */
public final class Prefetch {
    private Prefetch() {}

    /** Reads the header of {@code object}. The caller stores the meaningless result, so that the compiler keeps the read. */
    public static long readObject(@Nullable Object object) {
        return object instanceof Prefetch ? 1 : 0;
    }

    /** Like {@link #readObject}, for each element. */
    public static long readObjects(List<?> objects) {
        long sum = 0;
        for (int index = 0; index < objects.size(); index++) {
            sum += readObject(objects.get(index));
        }
        return sum;
    }
}
