package io.sagaledger.engine;

import io.sagaledger.model.Reason;
import io.sagaledger.model.Request;
import io.sagaledger.model.TransferId;
import org.jspecify.annotations.Nullable;

/** What one shard sends to another through their exactly-once FIFO channel. */
sealed interface Message {
    /** Asks the payee's shard to execute the credit step of the saga in {@code slot} of the payer's shard. */
    record CreditRequest(long payee, int slot, TransferId id, long payer, String currency, long amount)
            implements Message {}

    /**
     * Answers a {@link CreditRequest}. It repeats payer and amount, so that a consistent cut can account for replies in transit.
     *
     * @param refusal null if the payee was credited
     */
    record CreditReply(
            long payer,
            int slot,
            long sequence,
            String currency,
            long amount,
            @Nullable Reason refusal,
            int payeeParticipantId,
            Stamp stamp)
            implements Message {}

    /** Replicates a change that the control shard has applied. */
    record SettingsChange(Request.SettingsWrite write) implements Message {}

    record SettingsConfirmation(long version) implements Message {}

    /** Asks the control shard for the allowance that {@code claim} needs. */
    record AllowanceRequest(IssuanceClaim claim, boolean withSurplus) implements Message {}

    /** Transfers {@code amount} of allowance, at least that of {@code claim}; 0 denies the claim. */
    record AllowanceGrant(IssuanceClaim claim, long amount) implements Message {}

    /** Asks an account shard for all of its unreserved allowance. */
    record AllowanceRecall(String currency) implements Message {}

    /** Answers an {@link AllowanceRecall}; the shard keeps {@code reservedAmount} for granted claims. */
    record AllowanceReturn(String currency, long amount, long reservedAmount) implements Message {}
}
