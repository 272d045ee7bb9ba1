package io.sagaledger.transport;

/** A class of traffic. Each lane has its own connection to a peer, so a backlog on one never delays another. */
public enum Lane {
    CONSENSUS,
    /** Requests, responses and channel messages, each addressed to a shard worker. */
    SHARD,
    /** Latency histograms for the web console, and load reports. */
    CONSOLE,
    /** Snapshots and repairs. */
    STORAGE
}
