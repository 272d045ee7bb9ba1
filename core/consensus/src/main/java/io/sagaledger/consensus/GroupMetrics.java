package io.sagaledger.consensus;

/** Gauges of one replica, for status pages and metrics. {@code logBytes} counts the entries held in memory. */
public record GroupMetrics(int group, GroupStatus status, long lastIndex, long appliedIndex, long logBytes) {}
