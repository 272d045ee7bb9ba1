package io.sagaledger.consensus;

/**
 * One entry of a group's log.
 *
 * @param timeMillis log time, from {@link ClusterClock}; never decreases along the log
 * @param payload opaque and never modified; empty exactly in a leader's first entry of its term
 */
public record LogEntry(long term, long index, long timeMillis, int leaderSite, byte[] payload) {}
