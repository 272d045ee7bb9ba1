package io.sagaledger.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A movement of money. A decline is {@code COMPENSATED} with a {@code reason}. Times are RFC 3339.
 *
 * @param kind {@code transfer}, {@code hold}, {@code refund}, {@code recall}, {@code deposit}, {@code withdrawal} or {@code fee_sweep}
 * @param key null unless the caller is the operator, or the payer's participant of a transfer, hold or refund, or the requester of a recall
 * @param payer 0 for a deposit or a fee sweep
 * @param payee 0 for a withdrawal, or an unknown alias
 * @param state null only if a newer node reports a state that this client does not know
 * @param refundedAmount the total of the completed refunds in a read, or null if it is unknown, as in an export; 0 in events and the results of writes
 * @param reasonCode that of the verdict or reject that ended the transfer, or else that of a refund
 * @param refundOf the id of the transfer that a refund or recall returns
 * @param groupId the group in which this transfer has the index {@code leg}; shown like {@code key}
 * @param window the settlement window, once the transfer has completed
 * @param payerAliasHash the {@link Alias#hash} by which the request named the payer, like {@code payeeAliasHash}
 * @param transactionId that of the request, which both participants see
 */
public record Transfer(
        String id,
        String kind,
        @JsonInclude @Nullable String key,
        long payer,
        long payee,
        @JsonInclude @Nullable String payerParticipant,
        @JsonInclude @Nullable String payeeParticipant,
        long amount,
        long fee,
        String currency,
        State state,
        long capturedAmount,
        @JsonInclude @Nullable Long refundedAmount,
        @JsonInclude @Nullable String reason,
        @JsonInclude @Nullable String reasonCode,
        @Nullable String deadline,
        @Nullable String reference,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
        Map<String, String> metadata,

        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean voidable,
        @Nullable String refundOf,
        @Nullable String groupId,
        @Nullable Integer leg,
        @Nullable Integer window,
        @Nullable String payerAliasHash,
        @Nullable String payeeAliasHash,
        @Nullable String transactionId,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<Step> steps) {
    public enum State {
        @JsonProperty("approving")
        APPROVING,
        @JsonProperty("held")
        HELD,
        @JsonProperty("crediting")
        CREDITING,
        @JsonProperty("completed")
        COMPLETED,
        @JsonProperty("compensated")
        COMPENSATED
    }

    /** An executed step, with the site and epoch of its owner. */
    public record Step(String name, String site, long epoch, String time) {}
}
