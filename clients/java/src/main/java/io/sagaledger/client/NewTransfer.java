package io.sagaledger.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.time.Duration;
import java.time.Instant;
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
 * @param transactionId equals {@code key}; see {@link #withTransactionId}
 * @param deadline an RFC 3339 time; see {@link #withDeadline}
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
        Alias.@Nullable Name payeeAlias,
        @Nullable String transactionId,
        @Nullable String deadline) {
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
        this(key, payer, payee, amount, timeoutMs, reference, currency, metadata, voidable, null, null, null, null);
    }

    public NewTransfer(String key, long payer, Alias.Name payeeAlias, long amount) {
        this(key, payer, 0, amount, null, null, null, Map.of(), false, null, payeeAlias, null, null);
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
                payeeAlias,
                transactionId,
                deadline);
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
                payeeAlias,
                transactionId,
                deadline);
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
                payeeAlias,
                transactionId,
                deadline);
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
                payeeAlias,
                transactionId,
                deadline);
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
                payeeAlias,
                transactionId,
                deadline);
    }

    /** Replaces {@code payer}. The transfer also needs {@link #withTransactionId}. */
    public NewTransfer withPayerAlias(Alias.Name alias) {
        return new NewTransfer(
                key,
                0,
                payee,
                amount,
                timeoutMs,
                reference,
                currency,
                metadata,
                voidable,
                alias,
                payeeAlias,
                transactionId,
                deadline);
    }

    /** Replaces {@code payee}. */
    public NewTransfer withPayeeAlias(Alias.Name alias) {
        return new NewTransfer(
                key,
                payer,
                0,
                amount,
                timeoutMs,
                reference,
                currency,
                metadata,
                voidable,
                payerAlias,
                alias,
                transactionId,
                deadline);
    }

    /** Replaces {@code key} with an id that is unique among all accounts of the payer's participant. A hold cannot have one. */
    public NewTransfer withTransactionId(String id) {
        return new NewTransfer(
                id,
                payer,
                payee,
                amount,
                timeoutMs,
                reference,
                currency,
                metadata,
                voidable,
                payerAlias,
                payeeAlias,
                id,
                deadline);
    }

    /** Sets the time from which the transfer neither starts nor begins its credit. A hold cannot have one. */
    public NewTransfer withDeadline(Instant time) {
        return new NewTransfer(
                key,
                payer,
                payee,
                amount,
                timeoutMs,
                reference,
                currency,
                metadata,
                voidable,
                payerAlias,
                payeeAlias,
                transactionId,
                time.toString());
    }
}
