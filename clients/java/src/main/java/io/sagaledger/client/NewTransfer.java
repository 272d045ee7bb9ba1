package io.sagaledger.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A transfer or hold to create.
 *
 * @param key the idempotency key; store it before submitting, so that a restarted program can retry
 * @param timeoutMs required for a hold
 * @param currency refuses the transfer unless it is the payer's currency
 * @param metadata at most 2,048 bytes of keys and values, which both participants see
 * @param voidable only for a hold: lets the payer's participant release it
 */
public record NewTransfer(
        String key,
        long payer,
        long payee,
        long amount,
        @Nullable Long timeoutMs,
        @Nullable String reference,
        @Nullable String currency,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
        Map<String, String> metadata,

        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean voidable) {
    public NewTransfer {
        metadata = Map.copyOf(metadata);
    }

    public NewTransfer(
            String key, long payer, long payee, long amount, @Nullable Long timeoutMs, @Nullable String reference) {
        this(key, payer, payee, amount, timeoutMs, reference, null, Map.of(), false);
    }

    public NewTransfer(String key, long payer, long payee, long amount) {
        this(key, payer, payee, amount, null, null);
    }

    public NewTransfer withTimeout(Duration timeout) {
        return new NewTransfer(key, payer, payee, amount, timeout.toMillis(), reference, currency, metadata, voidable);
    }

    public NewTransfer withReference(String newReference) {
        return new NewTransfer(key, payer, payee, amount, timeoutMs, newReference, currency, metadata, voidable);
    }

    public NewTransfer withCurrency(String newCurrency) {
        return new NewTransfer(key, payer, payee, amount, timeoutMs, reference, newCurrency, metadata, voidable);
    }

    public NewTransfer withMetadata(Map<String, String> newMetadata) {
        return new NewTransfer(key, payer, payee, amount, timeoutMs, reference, currency, newMetadata, voidable);
    }

    public NewTransfer withVoidable(boolean newVoidable) {
        return new NewTransfer(key, payer, payee, amount, timeoutMs, reference, currency, metadata, newVoidable);
    }
}
