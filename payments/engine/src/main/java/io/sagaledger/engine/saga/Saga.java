package io.sagaledger.engine.saga;

import io.sagaledger.codec.CodeTable;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.codec.Row;
import io.sagaledger.engine.history.TransferRecord;
import io.sagaledger.engine.history.TransferRow;
import io.sagaledger.engine.message.Stamp;
import io.sagaledger.ledger.Account;
import io.sagaledger.ledger.Money;
import io.sagaledger.ledger.table.SlotTable;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.IsoData;
import io.sagaledger.model.NetDebitCap;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.SagaDetails;
import io.sagaledger.model.Settings;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import io.sagaledger.replica.machine.Effect;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The working copy of a saga's row. {@link SagaTable} copies it in and out whole, and reuses one instance for the frequent commands. */
public final class Saga extends TransferRecord implements Effect.StateChange {
    /** The request that starts the saga, for the steps of its first commit. */
    public @Nullable Request request;

    /** Whether the operator submitted {@code request}. */
    public boolean startedByOperator;

    /** The payer, once its hold is settled. The settle entry follows the transfer's record, to which it points. */
    public @Nullable Account settledPayer;

    /** The part of the amount that is never held, because the saga retries a partly captured hold and ends in its first commit. */
    public long unheldAmount;

    /** Whether the present command has held the funds without an entry, which the settle entry may imply. */
    public boolean hasUnrecordedHold;

    /** The payer's account, once a step of the present command has looked it up. */
    @Nullable
    Account payerAccount;

    int slot = SlotTable.NO_SLOT;

    /** The length of the details in the table. Details only grow, so another length means that they have changed. */
    int storedDetailBytes;

    private final CodeTable<SagaDefinition> definitions;

    /** The definition whose code is in the row, or null before {@link #getDefinition} has looked it up. */
    private @Nullable SagaDefinition cachedDefinition;

    Saga(CodeTable<SagaDefinition> definitions) {
        this.definitions = definitions;
    }

    /** Makes this a saga that has no parties, key or steps, and is not stored. */
    public Saga initialize(TransferId id, SagaDefinition definition, long currencyNumber, long amount) {
        initializeFields(id, definition.getKind(), currencyNumber, amount);
        setDefinition(definition);
        clearTransientFields(SlotTable.NO_SLOT);
        return this;
    }

    void copyFrom(int ownShard, int rowSlot, Row row, byte @Nullable [] rowDetails) {
        row.copyTo(values, SagaRow.COLUMN_COUNT);
        cachedDefinition = null;
        shard = ownShard;
        details = rowDetails;
        storedDetailBytes = getDetailBytes();
        clearTransientFields(rowSlot);
    }

    long[] getValues() {
        return values;
    }

    private void clearTransientFields(int newSlot) {
        slot = newSlot;
        request = null;
        startedByOperator = false;
        settledPayer = null;
        payerAccount = null;
        hasUnrecordedHold = false;
        unheldAmount = 0;
    }

    @Override
    public long getWaitKey() {
        return getSequence();
    }

    @Override
    public int getStateCode() {
        return getState().getCode();
    }

    public SagaDefinition getDefinition() {
        SagaDefinition definition = cachedDefinition;
        if (definition == null) {
            definition = definitions.get((int) TransferRow.DEFINITION.get(values));
            cachedDefinition = definition;
        }
        return definition;
    }

    /** Only the start and the migration of an upgrade call this. */
    public void setDefinition(SagaDefinition definition) {
        TransferRow.DEFINITION.set(values, definition.getCode());
        cachedDefinition = definition;
    }

    /** Returns the step that is being executed or awaited. */
    public int getStepIndex() {
        return (int) TransferRow.STEP_INDEX.get(values);
    }

    public void setStepIndex(int stepIndex) {
        TransferRow.STEP_INDEX.set(values, stepIndex);
    }

    /** Returns how many shards have yet to answer the present remote step. */
    public int getPendingReplyCount() {
        return (int) TransferRow.PENDING_REPLY_COUNT.get(values);
    }

    public void setPendingReplyCount(int pendingReplyCount) {
        TransferRow.PENDING_REPLY_COUNT.set(values, pendingReplyCount);
    }

    /** Returns the schedule at the saga's start. */
    public Settings.FeeSchedule getFeeSchedule() {
        return new Settings.FeeSchedule(
                TransferRow.FIXED_FEE.get(values), (int) TransferRow.FEE_BASIS_POINTS.get(values));
    }

    public void setFeeSchedule(Settings.FeeSchedule schedule) {
        TransferRow.FIXED_FEE.set(values, schedule.fixed());
        TransferRow.FEE_BASIS_POINTS.set(values, schedule.basisPoints());
    }

    /** The fee on the whole amount stays reserved until a partly captured hold is settled, but is not charged. */
    @Override
    protected long getReportedFee() {
        return getKind() == TransferKind.HOLD && getState() == TransferState.CREDITING
                ? Money.calculateFee(getFeeSchedule(), getCapturedAmount())
                : getFee();
    }

    public void setPayerAccount(Account payer) {
        setPayer(payer.getId());
        setPayerParticipantId(payer.getParticipantId());
        payerAccount = payer;
    }

    /** Returns whether an attestation of the payee was valid in the entry that started this saga. */
    public boolean isPayeeAttested() {
        return TransferRow.PAYEE_ATTESTED.get(values) != 0;
    }

    public void markPayeeAttested(int participantId) {
        TransferRow.PAYEE_ATTESTED.set(values, 1);
        setPayeeParticipantId(participantId);
    }

    /** Returns whether the operator started this saga although the operator had frozen its payer. */
    public boolean isExemptFromFreeze() {
        return TransferRow.EXEMPT_FROM_FREEZE.get(values) != 0;
    }

    public void markExemptFromFreeze() {
        TransferRow.EXEMPT_FROM_FREEZE.set(values, 1);
    }

    /** Returns whether this is the operator's refund, which a suspension of the payer's participant does not stop. */
    public boolean isExemptFromSuspension() {
        return TransferRow.EXEMPT_FROM_SUSPENSION.get(values) != 0;
    }

    public void markExemptFromSuspension() {
        TransferRow.EXEMPT_FROM_SUSPENSION.set(values, 1);
    }

    /** Returns the transfer that this refund or recall returns. */
    public TransferId getOriginalId() {
        TransferId original = getDetails().refundOf();
        if (original == null) {
            throw new MalformedDataException("the saga with id=%s has no original".formatted(getId().toApiString()));
        }
        return original;
    }

    /** Returns the id of the cap that the payer's participant may have. */
    public long getCapId() {
        return NetDebitCap.toId(getPayerParticipantId(), getCurrencyNumber());
    }

    /** Returns whether the saga has a transaction id, and has not learnt that it holds its claim. */
    public boolean isUnclaimed() {
        return getDefinition().awaitsClaim() && getState() == TransferState.APPROVING;
    }

    @Override
    protected byte @Nullable [] getReportedDetails() {
        return isUnclaimed() ? encodeUnclaimedDetails() : details;
    }

    /** A duplicate never becomes visible to the payee's participant. */
    @Override
    protected boolean isCreditApprovalReported() {
        return super.isCreditApprovalReported() && !isUnclaimed();
    }

    /** Precedes the compensation of an unclaimed saga. No endpoint is called for a duplicate, so none is told of its end. */
    void markEndedUnclaimed(Reason reason) {
        details = encodeUnclaimedDetails();
        if (reason == Reason.DUPLICATE_TRANSACTION) {
            TransferRow.APPROVAL_REQUESTED.set(values, 0);
            TransferRow.CREDIT_APPROVAL_REQUESTED.set(values, 0);
        }
    }

    void removePayerNotice() {
        SagaDetails current = getDetails();
        IsoData iso = current.attributes().iso();
        if (iso != null) {
            details = current.withAttributes(current.attributes().withIso(iso.withoutPayerNotice()))
                    .encode();
        }
    }

    public StepDefinition getCurrentStep() {
        return getDefinition().getStep(getStepIndex());
    }

    public boolean isBeforePivot() {
        return getDefinition().isBeforePivot(getStepIndex());
    }

    /** Returns the amount that the saga may pay, which for a recall is what its payer's participant has accepted. */
    public long getPayableAmount() {
        return getKind() == TransferKind.RECALL ? getCapturedAmount() : getAmount();
    }

    public long getHeldAmountWithoutFee() {
        return getPayableAmount() - unheldAmount;
    }

    public long getHeldAmount() {
        return getHeldAmountWithoutFee() + getFee();
    }

    /** Returns whether the saga is in flight and waits for a step of {@code kind}. */
    public boolean isWaitingFor(StepKind kind) {
        return !getState().isTerminal() && getCurrentStep().kind() == kind;
    }

    /** Returns whether a reply that is on its way can tell who holds the payee, or let the payee's participant see the saga. */
    public boolean isResolvingPayee() {
        if (!isWaitingFor(StepKind.REMOTE)) {
            // The owner calls an endpoint one commit before the saga has its claim.
            return isUnclaimed() && isApprovalRequested(ApprovalRole.PAYEE);
        }
        boolean creditsUnasked = getKind() != TransferKind.HOLD
                && getKind() != TransferKind.RECALL
                && getCurrentStep().name() == Step.Name.CREDIT
                && !isApprovalRequested(ApprovalRole.PAYEE);
        return creditsUnasked
                || getDefinition().isLeg()
                || getPayeeParticipantId() == Response.Transfer.UNKNOWN_PARTICIPANT;
    }

    /** Returns the stamp since which an active saga has not been waiting for a decision. */
    Stamp getActivation() {
        for (int index = getStepIndex() - 1; index >= 0; index--) {
            StepDefinition step = getDefinition().getStep(index);
            if (step.kind() == StepKind.AWAIT_DECISION) {
                return Objects.requireNonNull(findStep(step.name()));
            }
        }
        return getFirstStep();
    }

    /** Records which ISO 20022 message has decided this recall, so that its repetition decides no later one. */
    public void storeReturnKey(@Nullable String returnKey) {
        if (returnKey != null) {
            SagaDetails details = getDetails();
            IsoData iso = Objects.requireNonNullElse(details.attributes().iso(), IsoData.EMPTY);
            setDetails(details.withAttributes(details.attributes().withIso(iso.withReturnKey(returnKey))));
        }
    }
}
