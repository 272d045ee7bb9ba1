package io.sagaledger.consensus;

/** The round-trip time and the share of lost heartbeats, of one link or of all links of a node. */
record NetworkQuality(int roundTripMillis, int lossPermille) {
    static final NetworkQuality UNKNOWN = new NetworkQuality(0, 0);
}
