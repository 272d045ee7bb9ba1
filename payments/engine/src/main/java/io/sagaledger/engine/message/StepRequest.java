package io.sagaledger.engine.message;

import io.sagaledger.codec.Row;
import io.sagaledger.codec.RowLayout;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferId;
import org.jspecify.annotations.Nullable;

/** Asks a shard to execute one step of one definition, for the saga in a slot of the sending shard. */
public record StepRequest(Row row) implements Message.WithRow {
    static final RowLayout LAYOUT = new RowLayout();
    static final int DEFINITION = LAYOUT.addColumn();
    static final int STEP = LAYOUT.addColumn();

    /** The number of the group of which the saga is a leg, or 0. */
    static final int GROUP_NUMBER = LAYOUT.addColumn();

    static final int SLOT = LAYOUT.addColumn();
    static final int SEQUENCE = LAYOUT.addColumn();
    static final int KEY_HASH = LAYOUT.addFixedWidthColumn();
    static final int PAYER = LAYOUT.addColumn();
    static final int PAYEE = LAYOUT.addColumn();
    static final int CURRENCY = LAYOUT.addColumn();
    static final int AMOUNT = LAYOUT.addColumn();

    /** Above the definition's code, that column has the sender's log time in units of {@link #TIME_UNIT_MILLIS}, or 0 before level 4. */
    private static final int DEFINITION_BITS = 8;

    /** Above the step's code, that column has the settlement window of a leg's credit, or 0. */
    private static final int STEP_BITS = 8;

    private static final long TIME_UNIT_MILLIS = 16_384;

    public static StepRequest create(int definitionCode, Step.Name step, int slot, TransferId id) {
        return createWorkingCopy().startRequest(definitionCode, step, slot, id.sequence(), id.keyHash());
    }

    public static StepRequest createWorkingCopy() {
        return new StepRequest(LAYOUT.createRow());
    }

    /** Makes this the request of another saga. The caller then sets the terms, the group number and the time. */
    public StepRequest startRequest(int definitionCode, Step.Name step, int slot, long sequence, long keyHash) {
        row.set(DEFINITION, definitionCode);
        row.set(STEP, step.getCode());
        row.set(SLOT, slot);
        row.set(SEQUENCE, sequence);
        row.set(KEY_HASH, keyHash);
        return this;
    }

    public StepRequest setTerms(long payer, long payee, long currencyNumber, long amount) {
        row.set(PAYER, payer);
        row.set(PAYEE, payee);
        row.set(CURRENCY, currencyNumber);
        row.set(AMOUNT, amount);
        return this;
    }

    public StepRequest setGroupNumber(long groupNumber) {
        row.set(GROUP_NUMBER, groupNumber);
        return this;
    }

    public long getGroupNumber() {
        return row.get(GROUP_NUMBER);
    }

    public int getDefinitionCode() {
        return (int) (row.get(DEFINITION) & ((1 << DEFINITION_BITS) - 1));
    }

    public StepRequest setSenderMillis(long timeMillis) {
        row.set(DEFINITION, ((timeMillis / TIME_UNIT_MILLIS) << DEFINITION_BITS) | getDefinitionCode());
        return this;
    }

    /** Returns the sender's log time, rounded down, or 0. */
    public long getSenderMillis() {
        return (row.get(DEFINITION) >>> DEFINITION_BITS) * TIME_UNIT_MILLIS;
    }

    public Step.Name getStep() {
        return Step.Name.CODES.get(getStepCode());
    }

    private int getStepCode() {
        return (int) (row.get(STEP) & ((1 << STEP_BITS) - 1));
    }

    public StepRequest setWindow(int window) {
        row.set(STEP, ((long) window << STEP_BITS) | getStepCode());
        return this;
    }

    public int getWindow() {
        return (int) (row.get(STEP) >>> STEP_BITS);
    }

    public TransferId getId(int sourceShard) {
        return new TransferId(sourceShard, row.get(SEQUENCE), row.get(KEY_HASH));
    }

    public long getPayer() {
        return row.get(PAYER);
    }

    public long getPayee() {
        return row.get(PAYEE);
    }

    public long getCurrencyNumber() {
        return row.get(CURRENCY);
    }

    public long getAmount() {
        return row.get(AMOUNT);
    }

    /**
     * Creates the answer.
     *
     * @param movedAmount the money that the reply itself carries to the saga's shard
     * @param refusal null if the step was executed
     */
    public StepReply createReply(long movedAmount, @Nullable Reason refusal, int payeeParticipantId, Stamp stamp) {
        return fillReply(StepReply.createWorkingCopy(), movedAmount, refusal, payeeParticipantId, stamp);
    }

    /** Like {@link #createReply}, but overwrites and returns {@code target}. */
    public StepReply fillReply(
            StepReply target, long movedAmount, @Nullable Reason refusal, int payeeParticipantId, Stamp stamp) {
        Row reply = target.row();
        reply.set(StepReply.DEFINITION, getDefinitionCode());
        reply.set(StepReply.STEP, getStepCode());
        reply.set(StepReply.GROUP_NUMBER, row.get(GROUP_NUMBER));
        reply.set(StepReply.SLOT, row.get(SLOT));
        reply.set(StepReply.SEQUENCE, row.get(SEQUENCE));
        reply.set(StepReply.REFUSAL, refusal == null ? 0 : refusal.getCode() + 1);
        reply.set(StepReply.PAYEE_PARTICIPANT, (long) payeeParticipantId - Response.Transfer.UNKNOWN_PARTICIPANT);
        reply.set(StepReply.OWNER, stamp.packOwner());
        reply.set(StepReply.TIME_MILLIS, stamp.timeMillis());
        reply.set(StepReply.MOVED_AMOUNT, movedAmount);
        reply.set(StepReply.PAYER, row.get(PAYER));
        reply.set(StepReply.CURRENCY, row.get(CURRENCY));
        reply.set(StepReply.REQUESTED_AMOUNT, row.get(AMOUNT));
        return target;
    }
}
