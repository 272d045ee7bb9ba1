package io.sagaledger.checker.history;

/**
 * At some instant between the two times, {@code site} had to count the approving bank as online: the bank had a stream there without an
 * overdue line, or the site would have posted to its running endpoint.
 */
public record BankPresence(String site, long startMicros, long endMicros) implements Event {}
