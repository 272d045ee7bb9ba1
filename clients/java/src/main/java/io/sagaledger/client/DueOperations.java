package io.sagaledger.client;

import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;

/**
 * The operations that wait for room in the {@link UploadWindow}. Creations and other operations take turns, so that a decision or a freeze
 * does not wait behind a payroll. Not thread-safe.
 */
final class DueOperations {
    private static final byte[] CREATION_PREFIX = "{\"op\":\"create_".getBytes(StandardCharsets.US_ASCII);

    private final Queue<Operation<?>> creations = new ArrayDeque<>();
    private final Queue<Operation<?>> otherOperations = new ArrayDeque<>();
    private boolean lastWasCreation;

    void add(Operation<?> operation) {
        boolean creation = Arrays.mismatch(operation.getJson(), CREATION_PREFIX) == CREATION_PREFIX.length;
        (creation ? creations : otherOperations).add(operation);
    }

    boolean isEmpty() {
        return creations.isEmpty() && otherOperations.isEmpty();
    }

    Operation<?> remove() {
        lastWasCreation = otherOperations.isEmpty() || (!lastWasCreation && !creations.isEmpty());
        return (lastWasCreation ? creations : otherOperations).remove();
    }
}
