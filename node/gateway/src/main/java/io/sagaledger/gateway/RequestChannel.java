package io.sagaledger.gateway;

/** Carries the request rows of one event loop to the {@link Backend}. Confined to that event loop. */
public interface RequestChannel extends RowChannel {
    /** Ends a burst of {@link #submitRow} calls, which may stay buffered until then. */
    default void flushRequests() {}
}
