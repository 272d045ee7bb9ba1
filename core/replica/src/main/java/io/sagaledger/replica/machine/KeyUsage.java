package io.sagaledger.replica.machine;

import java.util.function.Predicate;

/** Whether an idempotency key is in use. */
public sealed interface KeyUsage {
    enum Known implements KeyUsage {
        UNUSED,
        USED
    }

    /** Only the history can tell. {@code isUsed} is safe on any thread. */
    record Unknown(Predicate<HistoryReader> isUsed) implements KeyUsage {}
}
