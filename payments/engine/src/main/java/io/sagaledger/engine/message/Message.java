package io.sagaledger.engine.message;

import io.sagaledger.codec.Row;
import io.sagaledger.model.Losses;
import io.sagaledger.model.Request;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferId;
import io.sagaledger.replica.machine.IrrevocableMessage;
import io.sagaledger.replica.machine.MachineMessage;
import java.util.List;

/** What one shard sends to another through their exactly-once FIFO channel. */
public sealed interface Message extends MachineMessage {
    /** The messages of {@link CapMessage}. */
    non-sealed interface ForCap extends Message {}

    /** A frequent message. It is a view of its row, which a log entry stores in columns. */
    sealed interface WithRow extends Message permits ClaimGrant, Credit, StepRequest, StepReply {
        Row row();
    }

    /** The messages of {@link GroupMessage}. */
    non-sealed interface ForGroup extends Message {}

    /** Follows a channel reset if the sender knows of missing credits, the earliest of which has the time {@code firstMillis}. */
    record MissingCredits(long firstMillis) implements Message {}

    /** Asks the payee's shard to execute again a {@code credit} that it has lost. */
    record RepeatCredit(Losses.Transfer credit) implements Message, IrrevocableMessage {
        @Override
        public long getEntityKey() {
            return credit.payer();
        }

        @Override
        public long getOperationKey() {
            return credit.id().sequence();
        }
    }

    /** Answers a {@link RepeatCredit} with the time of the new credit, or {@link #REFUSED}. */
    record RepeatResult(TransferId id, long creditMillis) implements Message {
        public static final long REFUSED = 0;
    }

    /** Invalidates the sender's attestations below {@code number} in the buckets of {@code bucketMask}, and of the aliases with the sorted {@code aliasFingerprints}. */
    record Barrier(long number, long bucketMask, List<Integer> aliasFingerprints) implements Message {}

    /** Answers the {@link Barrier} with {@code answeredNumber}. {@code senderNumber} is that of the sender's own latest barrier. */
    record BarrierReply(long answeredNumber, long senderNumber) implements Message {}

    /** Returns an irrevocable {@code credit} whose account a forced recovery has lost, replaced or closed. */
    record RefusedCredit(Losses.Transfer credit) implements Message {}

    /**
     * Tells how far the sender is in closing settlement windows. The control shard sends only {@code openWindow}.
     *
     * @param firstRecoveredWindow the first window that a recovery in progress can change, or 0
     */
    record WindowProgress(int openWindow, int drainedWindow, int sealedWindow, int firstRecoveredWindow)
            implements Message {}

    /** Replicates a change that the control shard has applied. */
    record SettingsChange(Request.SettingsWrite write) implements Message {}

    /** Replaces a shard's settings, after it or the control shard lost changes. */
    record SettingsSnapshot(Settings settings) implements Message {}

    /** Like a {@link SettingsSnapshot} of the receiver's own settings with {@code version} and {@code featureLevel}. */
    record SettingsVersionJump(long version, int featureLevel) implements Message {}

    record SettingsConfirmation(long version) implements Message {}

    /** Asks the control shard to raise the allowance of a quota by at least {@code count}. */
    record QuotaRequest(QuotaId id, int count) implements Message {}

    /** Lets a shard's usage grow to {@code maxUsage}; 0 denies its request. */
    record QuotaGrant(QuotaId id, long maxUsage) implements Message {}

    /** Asks an account shard to give up its allowance. */
    record QuotaRecall(QuotaId id, long round) implements Message {}

    /** From level 4, precedes the {@link QuotaReturn} of a shard that had an allowance, and so could raise its usage until the recall. */
    record QuotaActivity(QuotaId id, long round) implements Message {}

    /** Answers a {@link QuotaRecall} with the most that the shard uses or may still use. */
    record QuotaReturn(QuotaId id, long round, long maxUsage) implements Message {}

    /** Asks the control shard for the allowance that {@code claim} needs. */
    record AllowanceRequest(IssuanceClaim claim, boolean withSurplus) implements Message {}

    /** Transfers {@code amount} of allowance, at least that of {@code claim}; 0 denies the claim. */
    record AllowanceGrant(IssuanceClaim claim, long amount) implements Message {}

    /** Asks an account shard for all of its unreserved allowance. */
    record AllowanceRecall(String currency) implements Message {}

    /** Answers an {@link AllowanceRecall}; the shard keeps {@code reservedAmount} for granted claims. */
    record AllowanceReturn(String currency, long amount, long reservedAmount) implements Message {}

    /**
     * Tells the coordinator, from level 4, that its group lists {@code legId}, whose record was lost.
     *
     * @param resolved whether a retry has left the leg without a missing debit
     */
    record MissingLeg(TransferId groupId, TransferId legId, boolean resolved) implements Message {}

    /** Asks the control shard, which may have lost its whole pool, for a {@link Recount}. */
    record RecountRequest(String currency) implements Message {}

    /** Tells an account shard to discard its unreserved allowance, and to report what it has used. */
    record Recount(String currency, long round) implements Message {}

    /** Answers a {@link Recount}. {@code usedAmount} is what the shard has issued or reserved, and can be negative. */
    record RecountReply(String currency, long round, long usedAmount) implements Message {}
}
