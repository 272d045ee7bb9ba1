package io.sagaledger.model;

/**
 * Replicated counters of one shard.
 *
 * @param inherited approving or crediting sagas that entered that work under an earlier epoch and are not yet held or terminal
 * @param oldestActiveMillis since when the oldest approving or crediting saga has been active, or 0
 * @param nextDeadlineMillis the earliest deadline of an approving or held saga, or {@link Long#MAX_VALUE}
 */
public record SagaStatistics(
        long accounts,
        long inFlight,
        long approving,
        long held,
        long inherited,
        long completed,
        long compensated,
        long fencedDecisions,
        long oldestActiveMillis,
        long nextDeadlineMillis) {}
