package io.sagaledger.bench.load;

/** Work that a {@link LoadWorker} advances on its event loop. */
@FunctionalInterface
public interface Activity {
    /** Submits the operations that are due, and returns true if there will be no more. */
    boolean advanceTo(long nowNanos);
}
