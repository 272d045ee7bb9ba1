package io.sagaledger.consensus;

/** The round-trip time, the share of lost heartbeats and the backlog, of one link or of all links of a node. */
record NetworkQuality(int roundTripMillis, int lossPermille, int backlogMillis) {
    static final NetworkQuality UNKNOWN = new NetworkQuality(0, 0, 0);
}
