package io.sagaledger.consensus;

/**
 * The round-trip time, the share of lost heartbeats and the backlog, of one link or of all links of a node.
 *
 * @param applyLagMillis how long the entries that a node has received wait for most of its workers; 0 for a link
 */
record NetworkQuality(int roundTripMillis, int lossPermille, int backlogMillis, int applyLagMillis) {
    static final NetworkQuality UNKNOWN = new NetworkQuality(0, 0, 0, 0);
}
