package io.sagaledger.storage.task;

import java.util.ArrayDeque;

/** Delays the deletion of files until the reads that may use them have finished. Belongs to the worker thread. */
public final class ReadTracker {
    /** The reads that started between two calls of {@link #runAfterCurrentReads}. */
    public static final class Generation {
        private int readCount;
    }

    private record DeferredAction(Generation generation, Runnable action) {}

    private final ArrayDeque<DeferredAction> deferredActions = new ArrayDeque<>();
    private Generation current = new Generation();

    public Generation beginRead() {
        current.readCount++;
        return current;
    }

    public void endRead(Generation generation) {
        generation.readCount--;
        runDueActions();
    }

    public void runAfterCurrentReads(Runnable action) {
        deferredActions.add(new DeferredAction(current, action));
        current = new Generation();
        runDueActions();
    }

    private void runDueActions() {
        while (!deferredActions.isEmpty() && deferredActions.getFirst().generation().readCount == 0) {
            deferredActions.removeFirst().action().run();
        }
    }
}
