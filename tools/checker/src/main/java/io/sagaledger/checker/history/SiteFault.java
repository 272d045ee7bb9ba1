package io.sagaledger.checker.history;

/**
 * A time in which only {@code site} or its links had a fault, or the site returned from it.
 *
 * @param healthySinceMicros when all sites had recovered from the last earlier fault that was not confined to one site, or 0
 */
public record SiteFault(String name, String site, long healthySinceMicros, long startMicros, long endMicros)
        implements Event {}
