package io.sagaledger.gateway;

import io.sagaledger.replica.machine.RequestRow;

/** Takes request rows. The row of a rare operation has its encoding as the tail. */
public interface RowChannel {
    /**
     * Routes {@code request} to its shard, with failover and a timeout. The channel's receiver gets exactly one response with
     * {@code requestId}, on the event loop, and never during this call.
     */
    void submitRow(RequestRow request, long requestId);
}
