package io.sagaledger.engine.message;

import io.sagaledger.codec.Row;
import io.sagaledger.codec.RowLayout;
import io.sagaledger.model.CurrencyCodes;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.Step;
import org.jspecify.annotations.Nullable;

/**
 * Answers a {@link StepRequest}. In its sender's outbox it also has the payer, the currency and the requested amount, so that a
 * consistent cut can account for it. The receiver's log omits those three.
 */
public record StepReply(Row row) implements Message.WithRow {
    static final RowLayout LAYOUT = new RowLayout();
    static final int DEFINITION = LAYOUT.addColumn();
    static final int STEP = LAYOUT.addColumn();
    static final int GROUP_NUMBER = LAYOUT.addColumn();
    static final int SLOT = LAYOUT.addColumn();
    static final int SEQUENCE = LAYOUT.addColumn();

    /** The code plus 1, 0, or {@link #APPROVAL_REQUIRED}. */
    static final int REFUSAL = LAYOUT.addColumn();

    static final int PAYEE_PARTICIPANT = LAYOUT.addColumn();
    static final int OWNER = LAYOUT.addColumn();
    static final int TIME_MILLIS = LAYOUT.addColumn();
    static final int MOVED_AMOUNT = LAYOUT.addColumn();
    static final int PAYER = LAYOUT.addTransientColumn();
    static final int CURRENCY = LAYOUT.addTransientColumn();
    static final int REQUESTED_AMOUNT = LAYOUT.addTransientColumn();

    /** Above the codes of all reasons, and one byte long. */
    private static final int APPROVAL_REQUIRED = 127;

    public static StepReply createWorkingCopy() {
        return new StepReply(LAYOUT.createRow());
    }

    public int getDefinitionCode() {
        return row.getInt(DEFINITION);
    }

    public Step.Name getStep() {
        return Step.Name.CODES.get(row.getInt(STEP));
    }

    public boolean isForLeg() {
        return row.get(GROUP_NUMBER) != 0;
    }

    public int getSlot() {
        return row.getInt(SLOT);
    }

    public long getSequence() {
        return row.get(SEQUENCE);
    }

    public boolean isExecuted() {
        return row.get(REFUSAL) == 0;
    }

    /** Returns whether a credit had no effect, because the payee's participant must approve it first. */
    public boolean isApprovalRequired() {
        return row.get(REFUSAL) == APPROVAL_REQUIRED;
    }

    public StepReply markApprovalRequired() {
        row.set(REFUSAL, APPROVAL_REQUIRED);
        return this;
    }

    /** Returns null if the step was executed or {@link #isApprovalRequired}. */
    public @Nullable Reason getRefusal() {
        return isExecuted() || isApprovalRequired() ? null : Reason.CODES.get(row.getInt(REFUSAL) - 1);
    }

    public int getPayeeParticipantId() {
        return row.getInt(PAYEE_PARTICIPANT) + Response.Transfer.UNKNOWN_PARTICIPANT;
    }

    /** Returns the site, epoch and time of the entry that executed the step. */
    public Stamp getStamp() {
        return Stamp.fromPackedOwner(row.get(OWNER), row.get(TIME_MILLIS));
    }

    public long getTimeMillis() {
        return row.get(TIME_MILLIS);
    }

    public long getMovedAmount() {
        return row.get(MOVED_AMOUNT);
    }

    public long getPayer() {
        return row.get(PAYER);
    }

    public String getCurrency() {
        return CurrencyCodes.toCode(row.get(CURRENCY));
    }

    public long getRequestedAmount() {
        return row.get(REQUESTED_AMOUNT);
    }

    @Override
    public String toString() {
        return "StepReply[definition=%d, step=%s, slot=%d, sequence=%d]"
                .formatted(getDefinitionCode(), getStep(), getSlot(), getSequence());
    }
}
