package io.sagaledger.client;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An approval request or a notice of an outcome. A notice that version 0.2.0 left undelivered has no {@code kind} and no {@code currency}.
 *
 * @param epoch that of the owner, which a verdict must name
 * @param deadline the RFC 3339 time at which the transfer expires
 * @param key only in a message to the participant that sent it, like {@code groupId} and {@code leg}
 * @param reason why the transfer of a {@code CANCEL} was compensated
 * @param document the ISO 20022 message, if the participant has chosen that format
 * @param details in a request without a {@code document}, the parties and the remittance of a payment that was sent as a pacs.008
 */
public record Message(
        Type type,
        String transferId,
        long epoch,
        String site,
        long payer,
        long payee,
        @Nullable String payerParticipant,
        @Nullable String payeeParticipant,
        long amount,
        String deadline,
        @Nullable String kind,
        @Nullable String currency,
        @Nullable String reference,
        @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, String> metadata,
        @Nullable String key,
        @Nullable String transactionId,
        @Nullable String groupId,
        @Nullable Integer leg,
        @Nullable String refundOf,
        @Nullable String reason,
        @Nullable String reasonCode,
        @Nullable String document,
        @Nullable Map<String, String> details) {
    public enum Type {
        /** Asks the payer's participant. */
        @JsonProperty("approve")
        APPROVE,
        /** Asks the payee's participant. */
        @JsonProperty("approve_credit")
        APPROVE_CREDIT,
        /** Reports to the payee's participant that the transfer has completed. */
        @JsonProperty("credited")
        CREDITED,
        /** Reports to the payer's participant that its pacs.008 has completed. */
        @JsonProperty("completed")
        COMPLETED,
        /** Reports that the transfer was compensated. */
        @JsonProperty("cancel")
        CANCEL,
        /** Reports to both participants that a recall awaits the decision of its payer's participant. */
        @JsonProperty("recall_requested")
        RECALL_REQUESTED,
        /** Reports to both that {@code amount} was returned. */
        @JsonProperty("recall_completed")
        RECALL_COMPLETED,
        /** Reports to both that a recall has ended without a return. */
        @JsonProperty("recall_compensated")
        RECALL_COMPENSATED;

        public boolean isNotice() {
            return this != APPROVE && this != APPROVE_CREDIT;
        }

        public boolean isRecallNotice() {
            return this == RECALL_REQUESTED || this == RECALL_COMPLETED || this == RECALL_COMPENSATED;
        }
    }
}
