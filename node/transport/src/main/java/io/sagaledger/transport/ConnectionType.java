package io.sagaledger.transport;

/** The connections that a node dials to one peer. Each has its own session, queue and congestion window. */
enum ConnectionType {
    /** Always open, because requests fail over to any node and must not then wait several round trips. */
    INTERACTIVE,
    BULK,
    /** Carries the heartbeats that cannot travel as datagrams. */
    HEARTBEAT
}
