package io.sagaledger.bench.client;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one {@link FailoverClient}.
 *
 * @param includeSteps asks for the steps of each transfer in batch results
 * @param silenceTimeout a connection that owes an answer and delivers nothing for this long has failed
 * @param operationTimeout measured from the scheduled send time; no attempt starts after it
 * @param affinity null unless the client belongs to a bank. A bank's requests wait for other banks, so its {@code silenceTimeout}
 *     applies only to a node that also fails its health check.
 */
public record ClientConfig(
        String token,
        Protocol protocol,
        boolean includeSteps,
        Duration silenceTimeout,
        Duration operationTimeout,
        @Nullable Affinity affinity) {
    public static final Duration LOAD_SILENCE_TIMEOUT = Duration.ofSeconds(1);
    /** Equal to the time within which every saga is promised to be terminal. */
    public static final Duration LOAD_OPERATION_TIMEOUT = Duration.ofSeconds(30);

    public ClientConfig(
            String token, Protocol protocol, boolean includeSteps, Duration silenceTimeout, Duration operationTimeout) {
        this(token, protocol, includeSteps, silenceTimeout, operationTimeout, null);
    }

    public static ClientConfig createForBank(String token, Protocol protocol, Affinity affinity) {
        return new ClientConfig(token, protocol, false, LOAD_SILENCE_TIMEOUT, LOAD_OPERATION_TIMEOUT, affinity);
    }
}
