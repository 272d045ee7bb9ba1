package io.sagaledger.bench.client;

import java.time.Duration;

/**
 * The settings of one {@link FailoverClient}.
 *
 * @param includeSteps asks for the steps of each transfer in batch results
 * @param silenceTimeout a connection that owes an answer and delivers nothing for this long has failed
 * @param operationTimeout measured from the scheduled send time; no attempt starts after it
 */
public record ClientConfig(
        String token, Protocol protocol, boolean includeSteps, Duration silenceTimeout, Duration operationTimeout) {
    public static final Duration LOAD_SILENCE_TIMEOUT = Duration.ofSeconds(1);
    /** Equal to the time within which every saga is promised to be terminal. */
    public static final Duration LOAD_OPERATION_TIMEOUT = Duration.ofSeconds(30);
}
