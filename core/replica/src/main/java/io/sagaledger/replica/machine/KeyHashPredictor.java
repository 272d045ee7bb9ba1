package io.sagaledger.replica.machine;

/**
 * Computes the key hash of an indexed history row from the row, so that only the difference is stored. A wrong prediction costs 8 bytes.
 * The prediction for a row is part of the stored format, and never changes. Thread-safe.
 */
@FunctionalInterface
public interface KeyHashPredictor {
    /** {@code row} can have further values after its width. */
    long predictKeyHash(long[] row);
}
