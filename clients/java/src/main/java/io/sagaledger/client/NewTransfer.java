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
 * @param payerAlias names the payer, whose id is then 0; {@code payeeAlias} does so for the payee
 */
public record NewTransfer(
        String key,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long payer,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long payee,
        long amount,
        @Nullable Long timeoutMs,
        @Nullable String reference,
        @Nullable String currency,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
        Map<String, String> metadata,

        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean voidable,
        Alias.@Nullable Name payerAlias,
        Alias.@Nullable Name payeeAlias) {
    public NewTransfer {
        metadata = Map.copyOf(metadata);
    }

    public NewTransfer(
            String key,
            long payer,
            long payee,
            long amount,
            @Nullable Long timeoutMs,
            @Nullable String reference,
            @Nullable String currency,
            Map<String, String> metadata,
            boolean voidable) {
        this(key, payer, payee, amount, timeoutMs, reference, currency, metadata, voidable, null, null);
    }

    public NewTransfer(String key, long payer, Alias.Name payeeAlias, long amount) {
        this(key, payer, 0, amount, null, null, null, Map.of(), false, null, payeeAlias);
    }

    public NewTransfer(
            String key, long payer, long payee, long amount, @Nullable Long timeoutMs, @Nullable String reference) {
        this(key, payer, payee, amount, timeoutMs, reference, null, Map.of(), false);
    }

    public NewTransfer(String key, long payer, long payee, long amount) {
        this(key, payer, payee, amount, null, null);
    }

    public NewTransfer withTimeout(Duration timeout) {
        return new NewTransfer(
                key,
                payer,
                payee,
                amount,
                timeout.toMillis(),
                reference,
                currency,
                metadata,
                voidable,
                payerAlias,
                payeeAlias);
    }

    public NewTransfer withReference(String newReference) {
        return new NewTransfer(
                key,
                payer,
                payee,
                amount,
                timeoutMs,
                newReference,
                currency,
                metadata,
                voidable,
                payerAlias,
                payeeAlias);
    }

    public NewTransfer withCurrency(String newCurrency) {
        return new NewTransfer(
                key,
                payer,
                payee,
                amount,
                timeoutMs,
                reference,
                newCurrency,
                metadata,
                voidable,
                payerAlias,
                payeeAlias);
    }

    public NewTransfer withMetadata(Map<String, String> newMetadata) {
        return new NewTransfer(
                key,
                payer,
                payee,
                amount,
                timeoutMs,
                reference,
                currency,
                newMetadata,
                voidable,
                payerAlias,
                payeeAlias);
    }

    public NewTransfer withVoidable(boolean newVoidable) {
        return new NewTransfer(
                key,
                payer,
                payee,
                amount,
                timeoutMs,
                reference,
                currency,
                metadata,
                newVoidable,
                payerAlias,
                payeeAlias);
    }

    /** Replaces {@code payer}. */
    public NewTransfer withPayerAlias(Alias.Name alias) {
        return new NewTransfer(
                key, 0, payee, amount, timeoutMs, reference, currency, metadata, voidable, alias, payeeAlias);
    }

    /** Replaces {@code payee}. */
    public NewTransfer withPayeeAlias(Alias.Name alias) {
        return new NewTransfer(
                key, payer, 0, amount, timeoutMs, reference, currency, metadata, voidable, payerAlias, alias);
    }
}
