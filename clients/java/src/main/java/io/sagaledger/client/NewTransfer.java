package io.sagaledger.client;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A transfer or hold to create.
 *
 * @param key the idempotency key; store it before submitting, so that a restarted program can retry
 * @param timeoutMs required for a hold
 */
public record NewTransfer(
        String key,
        long payer,
        long payee,
        long amount,
        @Nullable Long timeoutMs,
        @Nullable String reference) {
    public NewTransfer(String key, long payer, long payee, long amount) {
        this(key, payer, payee, amount, null, null);
    }

    public NewTransfer withTimeout(Duration timeout) {
        return new NewTransfer(key, payer, payee, amount, timeout.toMillis(), reference);
    }
}
