package io.sagaledger.gateway;

import io.sagaledger.replica.machine.RequestRow;

/** The part of a {@link RequestChannel} that carries request rows. */
public interface RowChannel {
    /** Like {@link RequestChannel#submitRequest}, but the channel's receiver gets the response, with {@code requestId}. */
    void submitRow(RequestRow request, long requestId);
}
