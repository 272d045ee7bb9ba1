package io.sagaledger.checker.history;

/** A time in which only {@code site} or its links had a fault, or the site returned from it. */
public record SiteFault(String name, String site, long startMicros, long endMicros) implements Event {}
