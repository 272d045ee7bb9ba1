package io.sagaledger.checker.history;

/** The exposure of the run's capped bank, as one read showed it. */
public record CapReading(long exposure, long startMicros, long endMicros) implements Event {}
